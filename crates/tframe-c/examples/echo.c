// An echo server and its client.
//
//   echo CONFIG IP:PORT              serves until a request says "quit"
//   echo CONFIG IP:PORT SERVER TEXT  calls SERVER, and prints the reply

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <tframe.h>

static const uint64_t TIMEOUT_NS = 5000000000;

static void check_status(TframeStatus status) {
    if (status != TFRAME_STATUS_OK) {
        fprintf(stderr, "error: %s\n", tframe_get_last_error());
        exit(EXIT_FAILURE);
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3 && argument_count != 5) {
        fprintf(stderr, "usage: %s CONFIG IP:PORT [SERVER TEXT]\n", arguments[0]);
        return 2;
    }
    TframePoller *poller;
    size_t poller_count = 1;
    check_status(tframe_bind(arguments[2], arguments[1], &poller, &poller_count));
    if (argument_count == 5) {
        TframeDestination server;
        check_status(tframe_resolve(arguments[3], &server));
        check_status(tframe_call(poller, &server, arguments[4], strlen(arguments[4]), 0, TIMEOUT_NS));
    } else {
        char address[TFRAME_ADDRESS_CAPACITY];
        check_status(tframe_get_address(poller, address, sizeof address));
        printf("%s\n", address);
        fflush(stdout);
    }

    int exit_status = EXIT_SUCCESS;
    while (!tframe_is_closed(poller)) {
        tframe_wait(poller, TFRAME_NO_TIMEOUT);
        for (const TframeEvent *event; (event = tframe_poll_event(poller));) {
            if (event->kind == TFRAME_EVENT_KIND_REQUEST) {
                // A server that must not lose the reply keeps it, and retries after later outcomes.
                if (tframe_reply(poller, &event->message, event->data, event->length, 0) != TFRAME_STATUS_OK) {
                    tframe_abandon_request(poller, &event->message);
                }
                if (event->length == 4 && memcmp(event->data, "quit", 4) == 0) {
                    tframe_shut_down(poller, TIMEOUT_NS);
                }
            } else if (event->kind == TFRAME_EVENT_KIND_REPLY) {
                printf("%.*s\n", (int)event->length, (const char *)event->data);
                tframe_shut_down(poller, TIMEOUT_NS);
            } else if (event->kind == TFRAME_EVENT_KIND_FAILED && argument_count == 5) {
                fprintf(stderr, "the call failed with TframeStatus %u and TframeDelivery %u; see tframe.h\n",
                        (unsigned)event->reason, (unsigned)event->delivery);
                exit_status = EXIT_FAILURE;
                tframe_shut_down(poller, TIMEOUT_NS);
            }
        }
    }
    tframe_free_poller(poller);
    return exit_status;
}

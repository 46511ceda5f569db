// Checks each function on one endpoint that sends to itself. The argument is a configuration file.

#include <assert.h>
#include <string.h>
#include <tframe.h>

static const uint64_t TIMEOUT_NS = 30000000000;
static TframePoller *poller;
static TframeDestination own_address;
static uint8_t long_payload[(4 << 20) + 1];

// Skips the events of peers, and the outcomes of sends with tag 0.
static const TframeEvent *wait_for_event(void) {
    for (;;) {
        const TframeEvent *event = tframe_poll_event(poller);
        if (!event) {
            assert(tframe_wait(poller, TIMEOUT_NS));
        } else if (event->kind < TFRAME_EVENT_KIND_PEER_CONNECTED &&
                   (event->kind != TFRAME_EVENT_KIND_CONFIRMED || event->tag != 0)) {
            return event;
        }
    }
}

static TframeMessageId start_call(uint64_t tag) {
    assert(tframe_call(poller, &own_address, NULL, 0, tag, TFRAME_NO_TIMEOUT) == TFRAME_STATUS_OK);
    const TframeEvent *event = wait_for_event();
    assert(event->kind == TFRAME_EVENT_KIND_REQUEST && event->length == 0 && event->deadline_ns > 0);
    return event->message;
}

static void check_error(TframeStatus status, TframeStatus expected_status, const char *expected_text) {
    assert(status == expected_status && strstr(tframe_get_last_error(), expected_text));
}

static void check_invalid_arguments(const char *config_path) {
    const TframeStatus invalid = TFRAME_STATUS_INVALID_ARGUMENT;
    TframePoller *other = NULL;
    size_t count = 0;
    check_error(tframe_bind("127.0.0.1:0", config_path, &other, &count), invalid, "poller_count is 0");
    count = 1;
    check_error(tframe_bind(NULL, config_path, &other, &count), invalid, "address is NULL");
    check_error(tframe_bind("\xff", config_path, &other, &count), invalid, "address is not UTF-8");
    check_error(tframe_bind("127.0.0.1:0", "absent.toml", &other, &count), TFRAME_STATUS_BIND_FAILED, "absent.toml");
    assert(other == NULL);

    char buffer[4];
    TframeDestination destination = {{0}};
    TframeMessageId message = {{0}};
    check_error(tframe_get_address(poller, buffer, sizeof buffer), invalid, "capacity is 4");
    check_error(tframe_resolve("127.0.0.1", &destination), invalid, "127.0.0.1");
    check_error(tframe_send(poller, &destination, "", 0, 1, TIMEOUT_NS), invalid, "destination was not set");
    check_error(tframe_reply(poller, &message, "", 0, 1), invalid, "message was not set");
    check_error(tframe_call(NULL, &own_address, "", 0, 1, TIMEOUT_NS), invalid, "poller is NULL");
    check_error(tframe_send(poller, &own_address, NULL, 7, 1, TIMEOUT_NS), invalid, "length is 7");
    check_error(tframe_send(poller, &own_address, long_payload, sizeof long_payload, 1, TIMEOUT_NS),
                TFRAME_STATUS_TOO_LARGE, "max_message_bytes");
    assert(!tframe_is_same_message(&message, &message) && !tframe_poll_event(NULL));
    assert(tframe_get_owner(poller, &destination) == -1);
}

static void check_messages(void) {
    for (size_t index = 0; index < sizeof long_payload; index++) {
        long_payload[index] = index % 251;
    }
    assert(tframe_send(poller, &own_address, long_payload, 4 << 20, 1, TIMEOUT_NS) == TFRAME_STATUS_OK);
    const TframeEvent *event = wait_for_event();
    assert(event->kind == TFRAME_EVENT_KIND_MESSAGE && event->length == 4 << 20);
    assert(event->peer_name_length == 4 && memcmp(event->peer_name, "self", 4) == 0 && !event->peer_principal);
    // The event outlasts other calls.
    TframeDestination peer = event->peer;
    tframe_flush(poller);
    tframe_wait(poller, 0);
    assert(memcmp(event->data, long_payload, event->length) == 0);
    event = wait_for_event();
    assert(event->kind == TFRAME_EVENT_KIND_CONFIRMED && event->tag == 1);

    assert(tframe_get_owner(poller, &peer) == 0);
    assert(tframe_call(poller, &peer, "ping", 4, 2, TIMEOUT_NS) == TFRAME_STATUS_OK);
    event = wait_for_event();
    assert(tframe_reply(poller, &event->message, "pong", 4, 0) == TFRAME_STATUS_OK);
    event = wait_for_event();
    assert(event->kind == TFRAME_EVENT_KIND_REPLY && event->tag == 2 && memcmp(event->data, "pong", 4) == 0);
}

static void check_failures(void) {
    TframeMessageId abandoned = start_call(3);
    assert(tframe_abandon_request(poller, &abandoned) == TFRAME_STATUS_OK);
    const TframeEvent *event = wait_for_event();
    assert(event->kind == TFRAME_EVENT_KIND_FAILED && event->tag == 3);
    assert(event->reason == TFRAME_STATUS_REPLY_FAILED && event->delivery == TFRAME_DELIVERY_YES);

    TframeMessageId cancelled = start_call(4);
    assert(tframe_cancel(poller, &own_address, 4) == TFRAME_STATUS_OK);
    event = wait_for_event();
    assert(event->kind == TFRAME_EVENT_KIND_FAILED && event->tag == 4 && event->reason == TFRAME_STATUS_CANCELLED);
    event = wait_for_event();
    assert(event->kind == TFRAME_EVENT_KIND_CANCELLED && tframe_is_same_message(&event->message, &cancelled));
    assert(!tframe_is_same_message(&event->message, &abandoned));
}

int main(int argument_count, char **arguments) {
    size_t poller_count = 1;
    char address[TFRAME_ADDRESS_CAPACITY];
    assert(argument_count == 2 && tframe_bind("127.0.0.1:0", arguments[1], &poller, &poller_count) == TFRAME_STATUS_OK);
    assert(tframe_get_address(poller, address, sizeof address) == TFRAME_STATUS_OK);
    assert(tframe_resolve(address, &own_address) == TFRAME_STATUS_OK);
    check_invalid_arguments(arguments[1]);
    check_messages();
    check_failures();

    TframeWaker *waker = tframe_create_waker(poller);
    tframe_wake(waker);
    assert(tframe_wait(poller, 0));
    tframe_set_fail_fast(poller, true);
    tframe_shut_down(poller, 0);
    check_error(tframe_send(poller, &own_address, "", 0, 5, TIMEOUT_NS), TFRAME_STATUS_CLOSED, "shutting down");
    while (!tframe_is_closed(poller)) {
        tframe_wait(poller, TIMEOUT_NS);
        while (tframe_poll_event(poller)) {
        }
    }
    tframe_free_poller(poller);
    tframe_wake(waker);
    tframe_free_waker(waker);
}

"""Measures how long the handlers of a killed gRPC client stay open, and checks that an absence ends none.

The client and the server are processes in two network namespaces, joined by veth. It needs root.
docs/grpc.md has the results.
"""

import argparse
import os
import random
import signal
import subprocess
import time

from grpc_comparison import SERVER_ADDRESS, SETUP_SCRIPT, enter_network, read_line, start_process

ABSENCE_SECONDS = 5
STREAM_COUNT = 1000


def set_partition(action: str) -> None:
    for host in ("client", "server"):
        subprocess.run(f"tc -n {host} qdisc {action} dev eth0 root pfifo limit 0".split(), check=True)


def read_count_after_absence(fault: str, client: subprocess.Popen[str], program: str, core: int) -> int:
    """Returns the number of open handlers two seconds after a pause or a partition of the client."""
    if fault == "pause":
        client.send_signal(signal.SIGSTOP)
        time.sleep(ABSENCE_SECONDS)
        client.send_signal(signal.SIGCONT)
    else:
        set_partition("add")
        time.sleep(ABSENCE_SECONDS)
        set_partition("del")
    time.sleep(2)
    command = f"ip netns exec server taskset -c {core} {program} watch"
    with subprocess.Popen(command.split(), stdout=subprocess.PIPE, text=True) as watcher:
        count = int(read_line(watcher))
        watcher.kill()
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=20)
    options = enter_network(parser, SETUP_SCRIPT)
    client_core, server_core = (sorted(os.sched_getaffinity(0)) * 2)[:2]
    program = f"{options.program} {SERVER_ADDRESS}"
    # The client also has one RPC without a response.
    handler_count, delays_ms = STREAM_COUNT + 1, []
    with (
        start_process("server", server_core, f"{program} serve"),
        start_process("server", server_core, f"{program} watch") as watcher,
    ):
        for fault in ["pause", "partition"] + [None] * options.repeats:
            with start_process("client", client_core, f"{program} hold {STREAM_COUNT}") as client:
                while int(read_line(watcher)) != handler_count:
                    pass
                if fault:
                    count = read_count_after_absence(fault, client, program, server_core)
                    print(f"{fault}: {count} of {handler_count} handlers are open", flush=True)
                time.sleep(random.random())
                kill_time = time.monotonic()
                client.kill()
                while int(read_line(watcher)) != 0:
                    pass
                delays_ms.append(round(1000 * (time.monotonic() - kill_time)))
    print("kill: ms until no handler is open:", *sorted(delays_ms))


if __name__ == "__main__":
    main()

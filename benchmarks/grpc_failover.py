"""Measures the worst idempotent RPC while replicas are killed, paused, rolled or cut off.

The client and three replicas are processes in four network namespaces on a bridge. The client has one core,
and the replicas share the others. It needs root. docs/grpc.md has the results.
"""

import argparse
import json
import os
import signal
import subprocess
import time
from contextlib import ExitStack

from grpc_comparison import enter_network, read_line, start_process

FAULTS = ("none", "kill", "pause", "roll", "cut-off")
FAULT_SECONDS = 2
RUN_SECONDS = 6
ADDRESSES = [f"192.0.2.{host}:7000" for host in (1, 2, 3)]
SETUP_SCRIPT = """
mount -t tmpfs tmpfs /run
ip link add bridge0 up type bridge
for host in 1 2 3 4; do
  ip netns add host$host
  ip link add port$host master bridge0 up type veth peer name eth0 netns host$host
  ip -n host$host address add 192.0.2.$host/24 dev eth0
  ip -n host$host link set lo up
  ip -n host$host link set eth0 up
done
"""


def measure_run(fault: str, options: argparse.Namespace) -> str:
    client_core, *server_cores = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:

        def start_replica(index: int) -> subprocess.Popen[str]:
            core = server_cores[index % len(server_cores)]
            command = f"{options.program} {ADDRESSES[index]} serve"
            return stack.enter_context(start_process(f"host{index + 1}", core, command))

        replicas = [start_replica(index) for index in range(3)]
        command = f"{options.program} {' --replica '.join(ADDRESSES)} measure --seconds {RUN_SECONDS}"
        client = stack.enter_context(start_process("host4", client_core, f"{command} paced {options.rate}"))
        time.sleep(1)
        if fault == "kill":
            replicas[0].kill()
            time.sleep(FAULT_SECONDS)
            start_replica(0)
        elif fault == "pause":
            replicas[0].send_signal(signal.SIGSTOP)
            time.sleep(FAULT_SECONDS)
            replicas[0].send_signal(signal.SIGCONT)
        elif fault == "roll":
            for index, replica in enumerate(replicas):
                replica.terminate()
                replica.wait()
                start_replica(index)
        elif fault == "cut-off":
            subprocess.run(["ip", "link", "set", "port1", "nomaster"], check=True)
            time.sleep(FAULT_SECONDS)
            subprocess.run(["ip", "link", "set", "port1", "master", "bridge0"], check=True)
        # A failed RPC ends the client without a result.
        result = json.loads(read_line(client))
    extra_percent = 100 * (result["sent_messages"] / result["calls"] - 1)
    return f"{result['max_us'] / 1000:.1f} ms, {extra_percent:+.2f}% calls"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", type=lambda text: text.split(","), default=FAULTS)
    parser.add_argument("--rate", type=int, default=1000, help="RPCs per second")
    parser.add_argument("--repeats", type=int, default=3)
    options = enter_network(parser, SETUP_SCRIPT)
    if unknown_faults := set(options.faults) - set(FAULTS):
        parser.error(f"unknown faults: {sorted(unknown_faults)}")
    for fault in options.faults:
        results = (measure_run(fault, options) for _ in range(options.repeats))
        print(f"{fault:8}", "; ".join(results), flush=True)


if __name__ == "__main__":
    main()

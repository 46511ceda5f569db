"""Compares tonic over tframe with tonic over HTTP/2, in alternated wall-clock runs.

The client and the server have one core and one network namespace each, joined by veth. Proxies share a
third core, or else the client's. It needs root. docs/grpc.md has the results.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
SERVER_ADDRESS = "192.0.2.2:7000"
SETUP_SCRIPT = """
mount -t tmpfs tmpfs /run
ip netns add client
ip netns add server
ip link add name eth0 netns client type veth peer name eth0 netns server
ip -n client address add 192.0.2.1/24 dev eth0
ip -n server address add 192.0.2.2/24 dev eth0
for host in client server; do ip -n $host link set lo up; ip -n $host link set eth0 up; done
"""
LIMIT_COMMAND = "tc -n server qdisc add dev eth0 root tbf rate 1gbit burst 128k limit 2m"
UNLIMIT_COMMAND = "tc -n server qdisc del dev eth0 root"
# The client's options. With two connections, the calls have one to themselves.
VARIANTS = {
    "tframe": "",
    "http2": "--http2 1",
    "http2-4-connections": "--http2 4",
    "http2-tuned": "--http2 2 --window-bytes 131072",
    "proxies": "--http2 1",
    # Both sides' generated code on the client's core: the limit of any transport.
    "no-transport": "--no-transport",
}


@dataclass(frozen=True)
class Case:
    load: str
    variants: tuple[str, ...] = ("tframe", "http2")
    is_link_limited: bool = False


CASES = {
    "unary-400": Case("unary 400 256", ("tframe", "http2", "http2-4-connections", "no-transport")),
    "unary-1m": Case("unary 1000000 8", ("tframe", "http2", "http2-4-connections")),
    "paced": Case("paced 1000", ("tframe", "http2", "proxies", "no-transport")),
    "idle-100k": Case("--idle-streams 100000 paced 1000", ("tframe",)),
    "get-1m": Case("get 1000000", ("tframe", "http2", "proxies", "no-transport")),
    "put-1m": Case("put 1000000"),
    "get-1k": Case("get 1000"),
    **{
        f"busy-{count}": Case(f"paced 2000 {count}", ("tframe", "http2-tuned"), True)
        for count in (1, 10, 100)
    },
}


@contextmanager
def start_process(host: str, core: int, command: str) -> Iterator[subprocess.Popen[str]]:
    """Yields the process after its first line, and kills it afterwards."""
    arguments = f"ip netns exec {host} taskset -c {core} {command}".split()
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        try:
            read_line(process)
            yield process
        finally:
            process.kill()


def read_line(process: subprocess.Popen[str]) -> str:
    assert process.stdout
    line: str = process.stdout.readline()
    if not line:
        raise SystemExit(f"{process.args!r} exited without a result")
    return line


def read_cpu_seconds(processes: list[subprocess.Popen[str]]) -> float:
    paths = [path for process in processes for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_run(case: Case, variant: str, options: argparse.Namespace) -> dict[str, float]:
    client_core, server_core, proxy_core = (sorted(os.sched_getaffinity(0)) * 3)[:3]
    program, proxy = options.program, f"{options.tframe} proxy --bind"
    address = "127.0.0.1:7001" if variant == "proxies" else SERVER_ADDRESS
    commands = [
        ("server", server_core, f"{program} {address} {'' if variant == 'tframe' else '--http2 1'} serve")
    ]
    if variant == "proxies":
        commands += [
            ("server", proxy_core, f"{proxy} {SERVER_ADDRESS} --backend {address} --allow-remote-peers"),
            ("client", proxy_core, f"{proxy} 192.0.2.1:0 --listen {address} --to {SERVER_ADDRESS}"),
        ]
    measurement = f"{program} {address} {VARIANTS[variant]} measure --seconds {options.seconds} {case.load}"
    with ExitStack() as stack:
        processes = [stack.enter_context(start_process(*command)) for command in commands]
        client = stack.enter_context(start_process("client", client_core, measurement))
        start_cpu_seconds = read_cpu_seconds(processes)
        result = json.loads(read_line(client))
        cpu_seconds = read_cpu_seconds(processes) - start_cpu_seconds + result["cpu_seconds"]
    figures = {"cpu_percent": 100 * cpu_seconds / result["seconds"]}
    if result["bytes"]:
        figures["gbps"] = result["bytes"] * 8e-9 / result["seconds"]
    elif result["calls"]:
        figures["calls_per_second"] = result["calls"] / result["seconds"]
        figures["cpu_us_per_call"] = 1e6 * cpu_seconds / result["calls"]
    if result["calls"]:
        figures |= {name: result[name] for name in ("p50_us", "p99_us")}
    return figures


def format_figure(values: list[float]) -> str:
    digit_count = 0 if min(values) >= 100 else 2 if min(values) < 10 else 1
    median, low, high = (f"{get(values):.{digit_count}f}" for get in (statistics.median, min, max))
    return f"{median} ({low}-{high})"


def enter_network(parser: argparse.ArgumentParser, setup_script: str) -> argparse.Namespace:
    """Parses the options, restarts the program in private namespaces, and runs setup_script there."""
    parser.add_argument("--program", default=REPOSITORY / "interop/target/release/tframe-interop")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.isolated:
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--isolated"])
    subprocess.run(["sh", "-ec", setup_script], check=True)
    return options


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: {' '.join(CASES)}")
    parser.add_argument("--variants", type=lambda text: text.split(","), default=list(VARIANTS))
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--tframe", default=REPOSITORY / "target/release/tframe")
    options = enter_network(parser, SETUP_SCRIPT)
    if unknown_cases := set(options.cases) - set(CASES):
        parser.error(f"unknown cases: {sorted(unknown_cases)}")
    for name in options.cases or CASES:
        case = CASES[name]
        if case.is_link_limited:
            subprocess.run(LIMIT_COMMAND.split(), check=True)
        runs: dict[str, list[dict[str, float]]] = {
            variant: [] for variant in case.variants if variant in options.variants
        }
        for _ in range(options.repeats):
            for variant, results in runs.items():
                results.append(measure_run(case, variant, options))
        for variant, results in runs.items():
            figures = (f"{key} {format_figure([result[key] for result in results])}" for key in results[0])
            print(f"{name:10} {variant:20}", ", ".join(figures), flush=True)
        if case.is_link_limited:
            subprocess.run(UNLIMIT_COMMAND.split(), check=True)


if __name__ == "__main__":
    main()

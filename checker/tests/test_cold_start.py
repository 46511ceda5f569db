"""Many pairs connect at once, or a full load starts at once."""

import json
import random
import resource
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest

from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.network import SYN_ONLY, Network
from tframe_checker.process import build_affinity_wrapper, split_cores

LINK_SHAPER = "root tbf rate 2mbit burst 3k limit 150000"
STALLED_LINK_SHAPER = "root tbf rate 50kbit burst 1600 limit 150000"


def start_fleet(lab: Lab, network: Network, command: list[str]) -> list[subprocess.Popen[bytes]]:
    """Starts `command`, which is a `fleet run`, on every host. Its traffic begins in 3 to 4 s."""
    addresses = ",".join(host.address for host in network.hosts)
    command = [*command, "--hosts", addresses, "--output", str(lab.output_directory / "records")]
    command += f"--start {int(time.time()) + 4} --warm-up-s 0 --long-share 0 --no-baseline".split()
    return [lab.start_program(host.namespace, command, f"machine{host.index}.log") for host in network.hosts]


def sum_counters(lab: Lab) -> Counter[str]:
    counters: Counter[str] = Counter()
    for path in lab.output_directory.glob("machine*.log"):
        for line in path.read_text().splitlines():
            counters.update(json.loads(line[line.index("{") :]) if "{" in line else {})
    return counters


def stall_machines(network: Network, machines: list[subprocess.Popen[bytes]]) -> None:
    """Until all exit, stops each machine and its incoming packets for 100 to 400 ms, about once a second."""
    generator, stalled_indices = random.Random(1), set[int]()
    change_times = [time.monotonic() + 2.7 + generator.expovariate(1 / 0.7) for _ in machines]
    with network.wire.enter():
        shaper = subprocess.Popen(["tc", "-batch", "-"], stdin=subprocess.PIPE, text=True, bufsize=1)
    deadline = time.monotonic() + 60
    with shaper:
        while any(machine.poll() is None for machine in machines) and (now := time.monotonic()) < deadline:
            for index in [index for index, change_time in enumerate(change_times) if now >= change_time]:
                stalled_indices ^= {index}
                is_stalled = index in stalled_indices
                machines[index].send_signal(signal.SIGSTOP if is_stalled else signal.SIGCONT)
                settings = STALLED_LINK_SHAPER if is_stalled else LINK_SHAPER
                print(f"qdisc change dev h{index} {settings}", file=shaper.stdin)
                duration_s = generator.uniform(0.1, 0.4) if is_stalled else generator.expovariate(1 / 0.7)
                change_times[index] = now + duration_s
            time.sleep(0.005)


@pytest.mark.full
@pytest.mark.parametrize("lease_ms", [300, 1500])
def test_cold_start_of_stalling_hosts_rarely_falls_back(lab: Lab, binary: Path, lease_ms: int) -> None:
    network, config = lab.create_network(48), lab.output_directory / "fleet.toml"
    for host in network.hosts:
        for interface in (f"h{host.index}", f"r{host.index}"):
            network.wire.run_command(f"tc qdisc replace dev {interface} {LINK_SHAPER}")
    config.write_text(f"spin_us = 0\nlease_ms = {lease_ms}\n")
    arguments = f"fleet run --config {config} --duration-s 5 --timeout-ms 3000 --rate 60"
    machines = start_fleet(lab, network, [str(binary), *arguments.split()])
    stall_machines(network, machines)
    assert {machine.poll() for machine in machines} == {0}
    counters = sum_counters(lab)
    names = ["syns_sent", "paths_opened", "fallbacks", "failed_unreachable", "failed_timeout"]
    lab.figures.update({name: counters[name] for name in names})
    assert counters["fallbacks"] < counters["paths_opened"] / 100
    assert counters["dials_unanswered"] < counters["syns_sent"] / 10


@pytest.mark.full
@pytest.mark.benchmark
@expect_failure("cold-start-fails-calls", is_race=True)
@pytest.mark.parametrize("rate", [20, 30])
def test_cold_start_of_200_endpoints_on_three_cores(lab: Lab, binary: Path, rate: int) -> None:
    network, directory = lab.create_network(10), lab.output_directory / "records"
    command = [*build_affinity_wrapper(split_cores(3)[0]), str(binary), "fleet", "run"]
    command += f"--endpoints 20 --duration-s 8 --rate {rate}".split()
    cpu_s = -sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    machines = start_fleet(lab, network, command)
    assert {machine.wait(60) for machine in machines} == {0}
    cpu_s += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    counters = sum_counters(lab)
    names = ["syns_sent", "paths_opened", "fallbacks", "packets_sent", "retransmission_timeouts"]
    lab.figures.update({name: counters[name] for name in names}, cpu_s=cpu_s)
    merge = [str(binary), "fleet", "merge", "--expect-no-faults", str(directory)]
    result = subprocess.run(merge, capture_output=True, text=True, check=False)
    row = next(line for line in result.stdout.splitlines() if line.startswith("framed_short")).split()
    lab.figures.update(calls=int(row[1]), failed=int(row[2]), replied_p99_ms=int(row[-1]) / 1000)
    report = json.loads(subprocess.check_output([str(binary), "fleet", "merge", "--json", str(directory)]))
    assert not any(violation["count"] for violation in report["violations"].values()), report["violations"]
    assert report["sessions"]["used_tcp"] == 0
    assert int(row[2]) < int(row[1]) / 4, "more calls failed than the known issue explains"
    require_promise(int(row[2]) == 0, f"{row[2]} of {row[1]} calls failed")
    assert result.returncode == 0, result.stderr


@pytest.mark.full
@pytest.mark.benchmark
@expect_failure("load-start-refuses-sends", is_race=True)
def test_start_of_a_load_at_15_gbps_refuses_no_send(lab: Lab, binary: Path) -> None:
    """The hosts and the emulator need about 20 idle cores."""
    arguments = "bench --hosts 4 --attach vhost --cores 3 --link-gbps 15 --duration-ms 400 --warmup-ms 0"
    reports = [json.loads(subprocess.check_output([binary, *arguments.split(), "--json"])) for _ in range(3)]
    lab.figures["refused"] = refused_count = sum(report["messages"]["refused"] for report in reports)
    require_promise(refused_count == 0, f"{refused_count} sends were refused")


@pytest.mark.full
@expect_failure("syn-limit-fails-first-sends", is_race=True)
@pytest.mark.parametrize("config", ["", "tcp_only = true\n"], ids=["framed", "tcp_only"])
def test_60_pairs_connect_behind_a_limit_of_20_syns_per_second(lab: Lab, config: str) -> None:
    """The limit passes one SYN per pair in 3 s, and the sends have 5 s."""
    network, cluster = lab.create_network(), lab.cluster
    server = cluster.start_process("server", network.hosts[0], config=config)
    clients = [
        cluster.spawn_process(f"client{port}", network.hosts[1], port=port, config=config)
        for port in range(8000, 8060)
    ]
    cluster.wait_for_ready(*clients)
    network.set_rules("syn_rate", f"{SYN_ONLY} limit rate over 20/second counter name hits drop")
    indices = cluster.send_all([(client, by_address(server)) for client in clients], 5000)
    failed_count = sum(cluster.wait_for_outcome(index)[0] != "confirmed" for index in indices)
    lab.figures.update(failed=failed_count, dropped_syns=network.get_hit_count("syn_rate"))
    cluster.check_promises(allow_failures=True)
    require_promise(failed_count == 0, f"{failed_count} of {len(indices)} sends failed")

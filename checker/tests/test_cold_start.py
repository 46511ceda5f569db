"""Many pairs connect at once, or a full load starts at once."""

import json
import resource
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest

from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab
from tframe_checker.process import build_affinity_wrapper, split_cores


@pytest.mark.full
@pytest.mark.benchmark
@expect_failure("cold-start-fails-calls", is_race=True)
@pytest.mark.parametrize("rate", [20, 30])
def test_cold_start_of_200_endpoints_on_three_cores(lab: Lab, binary: Path, rate: int) -> None:
    network, directory = lab.create_network(10), lab.output_directory / "records"
    command = [*build_affinity_wrapper(split_cores(3)[0]), str(binary), "fleet", "run"]
    command += ["--hosts", ",".join(host.address for host in network.hosts), "--output", str(directory)]
    command += f"--start {int(time.time()) + 4} --endpoints 20 --duration-s 8 --warm-up-s 0".split()
    command += ["--rate", str(rate), "--long-share", "0", "--no-baseline"]
    cpu_s = -sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    machines = [
        lab.start_program(host.namespace, command, f"machine{host.index}.log") for host in network.hosts
    ]
    assert {machine.wait(60) for machine in machines} == {0}
    cpu_s += sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    counters: Counter[str] = Counter()
    for path in lab.output_directory.glob("machine*.log"):
        for line in path.read_text().splitlines():
            counters.update(json.loads(line[line.index("{") :]) if "{" in line else {})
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

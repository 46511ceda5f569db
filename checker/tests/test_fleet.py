"""The records of `tframe fleet` under faults, checked by code that is independent of its own check."""

import signal
import subprocess
import time
from pathlib import Path

import pytest

from tframe_checker.daemon import Daemon
from tframe_checker.fleet import FleetCheck
from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab
from tframe_checker.network import Host
from tframe_checker.promises import format_violations


@pytest.mark.full
def test_fleet_records_keep_the_promises(lab: Lab, binary: Path) -> None:
    network, directory = lab.create_network(3), lab.output_directory / "records"
    start = int(time.time()) + 3
    command = [str(binary), "fleet", "run", "--hosts", ",".join(host.address for host in network.hosts)]
    command += f"--start {start} --endpoints 2 --duration-s 10 --rate 1000 --no-baseline".split()
    command += ["--output", str(directory)]

    def start_machine(host: Host) -> subprocess.Popen[bytes]:
        return lab.start_program(host.namespace, command, f"machine{host.index}-{time.monotonic_ns()}.log")

    machines = [start_machine(host) for host in network.hosts]
    time.sleep(start + 2 - time.time())
    machines[1].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    machines[0].kill()
    machines[0].wait()
    machines[0] = start_machine(network.hosts[0])
    time.sleep(1.5)
    machines[1].send_signal(signal.SIGCONT)
    network.set_rules("partition", "iifname port2 drop")
    time.sleep(1.5)
    network.clear_rules("partition")
    assert [machine.wait(60) for machine in machines] == [0, 0, 0]

    check = FleetCheck(sorted(directory.rglob("*.tfr")), clock_tolerance_ms=5)
    lab.figures.update(check.counts)
    assert not check.violations, format_violations(check.violations)
    assert len(check.runs) == 8
    assert check.counts["replied"] > 30_000
    assert check.counts["failed"] > 0


@pytest.mark.usefixtures("raise_priority")
def test_acceptance_test_fails_if_the_baseline_port_is_blocked(lab: Lab, binary: Path) -> None:
    network, directory = lab.create_network(), str(lab.output_directory / "records")
    network.set_rules("baseline", "tcp dport 7001 reject with tcp reset")
    command = [str(binary), "fleet", "run", "--hosts", ",".join(host.address for host in network.hosts)]
    command += f"--start {int(time.time()) + 6} --duration-s 1 --rate 20 --long-share 0".split()
    machines = [
        lab.start_program(host.namespace, [*command, "--output", directory], f"machine{host.index}.log")
        for host in network.hosts
    ]
    assert [machine.wait(60) for machine in machines] == [0, 0]
    merge = [str(binary), "fleet", "merge", "--expect-no-faults", directory]
    result = subprocess.run(merge, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "tcp-tuned calls got no reply" in result.stderr


@expect_failure("fleet-ignores-daemons-lease")
def test_acceptance_test_passes_on_daemons_with_a_long_lease(lab: Lab, binary: Path) -> None:
    network, directory = lab.create_network(), str(lab.output_directory / "records")
    daemons = [Daemon(lab, host, "lease_ms = 2000") for host in network.hosts]
    command = [str(binary), "fleet", "run", "--hosts", ",".join(host.address for host in network.hosts)]
    command += f"--start {int(time.time()) + 6} --duration-s 3 --timeout-ms 1000 --rate 20".split()
    command += ["--long-share", "0", "--baseline-first", "--output", directory]
    machines = [
        lab.start_program(
            daemon.host.namespace,
            [*command, "--daemon", str(daemon.socket_path)],
            f"machine{daemon.host.index}.log",
        )
        for daemon in daemons
    ]
    assert [machine.wait(60) for machine in machines] == [0, 0]
    merge = [str(binary), "fleet", "merge", "--expect-no-faults", directory]
    result = subprocess.run(merge, capture_output=True, text=True, check=False)
    require_promise("do not cover a framed phase" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr

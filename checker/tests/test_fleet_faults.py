"""Fleet mode between namespaces, with faults. Both record checkers must accept the run."""

import json
import signal
import subprocess
import sys
import time

import pytest

from tframe_checker.lab import Lab
from tframe_checker.network import Host

DURATION_S = 6


@pytest.mark.parametrize("options", ["", "--emulator"], ids=["direct", "emulator"])
@pytest.mark.usefixtures("raise_priority")
def test_fleet_survives_kill_pause_and_partition(lab: Lab, options: str) -> None:
    network = lab.create_network(4)
    start = int(time.time()) + 3
    records = str(lab.output_directory / "records")
    hosts = ",".join(host.address for host in network.hosts)
    options += f" --hosts {hosts} --start {start} --duration-s {DURATION_S} --timeout-ms 1000 --endpoints 2"
    options += " --rate 200 --max-long-bytes 500000 --incast-senders 6"

    def start_machine(host: Host, log_name: str) -> subprocess.Popen[bytes]:
        command = [str(lab.cluster.binary), "fleet", "run", "--output", records, *options.split()]
        return lab.start_program(host.namespace, command, log_name)

    def sleep_until(offset_s: float) -> None:
        time.sleep(max(0, start + offset_s - time.time()))

    machines = [start_machine(host, f"machine{host.index}.log") for host in network.hosts]
    for phase_start in (0, DURATION_S + 3):
        sleep_until(phase_start + 2)
        machines[1].send_signal(signal.SIGSTOP)
        machines[2].kill()
        machines[2].wait()
        machines[2] = start_machine(network.hosts[2], f"restart{phase_start}.log")
        address = network.hosts[3].address
        network.set_rules("partition", f"ip saddr {address} drop", f"ip daddr {address} drop")
        sleep_until(phase_start + 3.5)
        machines[1].send_signal(signal.SIGCONT)
        network.clear_rules("partition")
    assert [machine.wait(60) for machine in machines] == [0] * 4

    merge = [str(lab.cluster.binary), "fleet", "merge", "--json", records]
    result = subprocess.run(merge, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    subprocess.run([sys.executable, "-m", "tframe_checker.fleet", records], check=True)
    report = json.loads(result.stdout)
    lab.figures.update(calls=report["calls"], sessions=report["sessions"])
    assert report["restarts"] == 4
    assert report["calls"]["failed"], "the faults failed no call"
    assert report["calls"]["replied"] > report["calls"]["sent"] / 2
    assert report["round_trip_us"]["tcp_tuned_short"]["p50"] is not None

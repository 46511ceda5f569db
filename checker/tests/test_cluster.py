"""The checker starts and kills few endpoints at once. See `journal/bugs/rtnl-queue-stalls-restarts.md`."""

import signal
from functools import partial

import pytest

from tframe_checker.cluster import MAX_CONCURRENT_PROCESSES
from tframe_checker.lab import Lab
from tframe_checker.network import PORT
from tframe_checker.process import PipeProcess


def spawn_excess_processes(lab: Lab, delay_s: int) -> list[PipeProcess]:
    """Spawns one endpoint more than the limit. Each binds after `delay_s`, and opens no device."""
    host = lab.create_network().hosts[0]
    wrapper = ["sh", "-c", f'sleep {delay_s}; exec "$@"', "sh"]
    return [
        lab.cluster.spawn_process(
            f"node{index}", host, port=PORT + index, config="tcp_only = true", wrapper=wrapper
        )
        for index in range(MAX_CONCURRENT_PROCESSES + 1)
    ]


def test_start_above_the_limit_waits_for_a_ready_endpoint(lab: Lab) -> None:
    *earlier, last = spawn_excess_processes(lab, 1)
    assert any(process.is_ready for process in earlier)
    lab.cluster.wait_for_ready(*earlier, last)


def test_kill_above_the_limit_waits_for_an_exit(lab: Lab, monkeypatch: pytest.MonkeyPatch) -> None:
    processes = spawn_excess_processes(lab, 0)
    lab.cluster.wait_for_ready(*processes)
    killed: set[PipeProcess] = set()
    exiting_counts = []

    def record_kill(process: PipeProcess) -> None:
        killed.add(process)
        # Only a wait for the process sets `returncode`.
        exiting_counts.append(sum(each.child.returncode is None for each in killed))
        process.child.send_signal(signal.SIGKILL)

    for process in processes:
        monkeypatch.setattr(process.child, "kill", partial(record_kill, process))
    lab.cluster.close()
    assert (len(killed), max(exiting_counts)) == (len(processes), MAX_CONCURRENT_PROCESSES)

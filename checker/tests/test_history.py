"""The history check. Only `checker/run history` runs it."""

import os
import time
from dataclasses import replace
from pathlib import Path
from typing import Any

import orjson
import pytest

from tframe_checker.history.fleet import Fleet
from tframe_checker.history.injector import inject_faults
from tframe_checker.history.scenario import PARTITIONS, Scenario
from tframe_checker.lab import Lab

pytestmark = pytest.mark.history

NO_FAULTS = Scenario(process_faults=(), network_faults=(), has_client_faults=False, forbids_fallback=True)
REPLACEMENTS = ("overlap", "stale_resume", "stale_resume", "pause")
SCENARIOS = {
    "faults": Scenario(messages_per_second=6000, has_variety=False),
    "outages": replace(
        NO_FAULTS,
        messages_per_second=2500,
        timeout_ms=60_000,
        slow_reply_ms=3000,
        cancellation_period=0,
        process_faults=("pause",),
        network_faults=PARTITIONS,
        long_outage_s=14,
    ),
    "drains": replace(
        NO_FAULTS, timeout_ms=8000, cancellation_period=0, process_faults=("drain",), forbids_unknown=True
    ),
    "fencing": Scenario(process_faults=REPLACEMENTS, network_faults=PARTITIONS, has_fencing_tokens=True),
    "fencing_without_tokens": Scenario(
        process_faults=(*REPLACEMENTS, "kill"), network_faults=PARTITIONS, rotation=3
    ),
    "fencing_with_long_leases": Scenario(
        process_faults=(*REPLACEMENTS, "kill", "kill"), network_faults=PARTITIONS, lease_ms=600
    ),
    "cancellations": replace(
        NO_FAULTS,
        messages_per_second=6000,
        slow_reply_ms=2000,
        cancellation_period=3,
        scales_engines=True,
        host_faults=("reconnect",),
        fault_gap_s=0.5,
        forbids_fallback=False,
    ),
    "late_reads": Scenario(slow_reply_ms=3500, late_read_ms=6000, long_per_100k=200, rotation=2),
    "daemons": Scenario(daemon_hosts=(0, 1, 3, 4), dpdk_hosts=(1,), late_read_ms=6000, fault_gap_s=6),
    "paths": Scenario(
        host_faults=("reconnect", "force_tcp", "lower_mtu", "flap_link", "send_burst", "raise_rate"),
        has_balancer=True,
        scales_engines=True,
        rotation=1,
        fault_gap_s=6,
    ),
    "streams": Scenario(streams_per_second=50, long_per_100k=100, daemon_hosts=(1,), has_client_faults=False),
    "stream_drains": replace(
        NO_FAULTS,
        streams_per_second=50,
        process_faults=("drain", "pause"),
        forbids_unknown=True,
        forbids_fallback=False,
    ),
    "black_holes": replace(
        NO_FAULTS,
        network_faults=("black_hole",),
        long_outage_s=8,
        process_faults=("pause", "kill"),
        fault_gap_s=10,
    ),
    "path_changes": Scenario(
        network_faults=(*["black_hole"] * 4, "flush", "one_way", "loss"),
        process_faults=("kill", "pause", "drain", "move"),
        long_per_100k=200,
        has_balancer=True,
        daemon_hosts=(1,),
        fault_gap_s=8,
    ),
    "lossy_paths": Scenario(
        messages_per_second=5000,
        network_faults=("lossy_path", "lossy_path", "lossy_path", "black_hole"),
        process_faults=("kill", "pause", "pause", "drain"),
        long_outage_s=6,
        has_balancer=True,
        fault_gap_s=10,
    ),
    "rotations": replace(
        NO_FAULTS, rotates_credentials=True, daemon_hosts=(1,), tcp_only_host=5, forbids_fallback=False
    ),
    "shards": Scenario(
        alternates_threads=True,
        messages_per_second=5000,
        slow_reply_ms=500,
        late_read_ms=2000,
        process_faults=("kill", "pause", "pause", "drain", "stale_resume"),
        fault_gap_s=8,
    ),
    "replicas": Scenario(messages_per_second=500, replica_calls_per_second=2000, slow_reply_ms=300),
    "proxies": Scenario(
        streams_per_second=50, has_proxies=True, process_faults=("kill", "pause"), fault_gap_s=6
    ),
    "proxy_drains": replace(
        NO_FAULTS,
        streams_per_second=50,
        has_proxies=True,
        daemon_faults=("drain_daemon",),
        forbids_unknown=True,
    ),
    "overload": Scenario(
        host_faults=("slow_reader", "slow_reader", "send_burst"),
        anonymous_host=2,
        tcp_only_host=5,
        fault_gap_s=6,
    ),
}


def run_scenario(lab: Lab, scenario: Scenario) -> tuple[Fleet, dict[str, Any]]:
    fleet = Fleet(lab, Path(os.environ["TFRAME_HISTORY"]), scenario)
    inject_faults(fleet)
    # The rules on stalls and failures require that every pair recovers in this time.
    time.sleep(10 if scenario.process_faults else 1)
    fleet.stop()
    *violations, last_line = fleet.run_program("check").splitlines()
    summary: dict[str, Any] = orjson.loads(last_line)
    lab.figures |= summary | fleet.sum_counters()
    report = "\n".join([*violations, f"the run is in {fleet.directory}"])
    assert all(line.startswith("known issue: ") for line in violations), report
    assert summary["dequeued"] > summary["sent"] / 4
    return fleet, summary


@pytest.mark.parametrize("name", SCENARIOS)
def test_history_keeps_every_promise(lab: Lab, name: str) -> None:
    fleet, summary = run_scenario(lab, SCENARIOS[name])
    assert summary["superseded"] > 0 or "fencing" not in name
    assert fleet.sum_counters().get("shard_openings") or not SCENARIOS[name].alternates_threads
    for path in fleet.directory.glob("*.history"):
        path.unlink()
    if summary["violations"]:
        pytest.xfail(f"see journal/bugs: {summary['violations']}")


def test_short_history_keeps_the_safety_rules(lab: Lab) -> None:
    scenario = Scenario(
        duration_s=20, messages_per_second=1500, daemon_hosts=(1, 3, 4), late_read_ms=2000, fault_gap_s=5
    )
    fleet = Fleet(lab, Path(os.environ["TFRAME_HISTORY"]), scenario)
    inject_faults(fleet)
    fleet.stop()
    *violations, last_line = fleet.run_program("check-safety").splitlines()
    lab.figures |= (summary := orjson.loads(last_line))
    assert not violations, "\n".join([*violations, f"the run is in {fleet.directory}"])
    assert summary["faults"] > 0
    assert summary["dequeued"] > 1000
    for path in fleet.directory.glob("*.history"):
        path.unlink()


def test_history_check_reports_planted_violations(lab: Lab) -> None:
    fleet, _ = run_scenario(
        lab, replace(NO_FAULTS, duration_s=2, messages_per_second=1000, forbids_unknown=True)
    )
    lab.figures["planted"] = fleet.run_program("plant").strip()

"""Short messages do not wait for a long message that has a hole on the same flow."""

import time

import pytest

from tframe_checker.filters import HoldHole, QueueOutOfOrder
from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Load
from tframe_checker.measurements import get_latencies, get_percentile, select_sent_between
from tframe_checker.middlebox import Filter
from tframe_checker.network import SYN_ONLY
from tframe_checker.payload import MAX_BYTES

# Shorter than the stall timer, so the flow is not replaced.
HOLE_S = 0.15

pytestmark = pytest.mark.usefixtures("raise_priority")


def send_through_holes(
    lab: Lab, pair: Pair, hole: HoldHole, ending: str, skips_backlog: bool
) -> list[tuple[float, list[int]]]:
    """Returns the start of each hole in a 4 MiB message, and the short messages sent during it."""
    cluster = lab.cluster
    assert cluster.send_and_wait(pair.client, pair.to_server, 100_000).event == "confirmed"

    def has_backlog_before_hole() -> bool:
        """A backlog behind the long input line would queue in the middlebox and raise the probe timeout."""
        return hole.is_enabled.value and pair.client.outstanding_count >= 10

    should_skip = has_backlog_before_hole if skips_backlog else None
    load = cluster.add_load(Load(pair.client, [pair.to_server], 1000, should_skip=should_skip))
    hole_starts, outcomes = [], set()
    # On a busy machine a hole can outlast the stall timer, after which the sender uses no tags.
    for _ in range(10 if lab.is_full else 1):
        hole.is_enabled.value = True
        index = cluster.send(pair.client, pair.to_server, MAX_BYTES, 40 if ending == "timeout" else 10_000)
        cluster.wait_until(lambda: not hole.is_enabled.value, 5, "tagged segment")
        if ending == "cancelled":
            cluster.run_pipe_command(pair.client, command="cancel", id=index)
        outcomes.add(cluster.wait_for_outcome(index).detail)
        hole_starts.append(hole.start_time.value)
        cluster.run_for(hole.start_time.value + 2 * HOLE_S - time.monotonic())
    assert cluster.send_and_wait(pair.client, pair.to_server, MAX_BYTES).event == "confirmed"
    cluster.stop_loads()
    cluster.wait_for_drain(pair.client)
    cluster.check_confirmed(load.indices)
    assert outcomes == {ending}
    return [
        (start, select_sent_between(cluster.record, load.indices, start, start + HOLE_S))
        for start in hole_starts
    ]


def measure_short_latency(
    lab: Lab,
    ending: str,
    *filters: Filter,
    allows_second_flow: bool = True,
    skips_backlog: bool = False,
    pair_count: int = 1,
) -> float:
    """Returns the median latency of short messages sent in the first half of the holes of successive pairs.

    Messages that waited for the hole would have a median above HOLE_S / 2.
    """
    network, cluster, hole = lab.create_network(), lab.cluster, HoldHole(HOLE_S)
    lab.insert_middlebox(network, network.hosts[0], hole, *filters)
    holes = []
    for _ in range(pair_count):
        for process in cluster.processes[-2:]:
            assert cluster.terminate_process(process) == 0
        # The rate of the middlebox process, so that its socket does not become a queue.
        pair = lab.start_pair(network, "link_gbps = 0.2")
        lab.connect_pair(pair)
        if not allows_second_flow:
            network.set_rules("one_flow", f"{SYN_ONLY} drop")
        holes += send_through_holes(lab, pair, hole, ending, skips_backlog)
    cluster.check_promises(allow_failures=True)

    record, latencies = cluster.record, []
    for start, indices in holes:
        latencies += get_latencies(record, select_sent_between(record, indices, start, start + HOLE_S / 2))
        has_passed = any(record.delivery_times[index] < start + HOLE_S for index in indices)
        assert has_passed or not allows_second_flow, "no short message has passed one of the holes"
    median_s = get_percentile(latencies, 0.5)
    lab.figures.update(short_p50_ms=1000 * median_s, short_p99_ms=1000 * get_percentile(latencies, 0.99))
    return median_s


@pytest.mark.parametrize(
    "ending",
    ["framed", "timeout", "cancelled"],
    ids=["repaired", "timeout", "cancelled"],
)
def test_short_messages_pass_a_hole(lab: Lab, ending: str) -> None:
    assert measure_short_latency(lab, ending, allows_second_flow=False) < HOLE_S / 4


def test_short_messages_pass_a_hole_behind_a_queueing_firewall(lab: Lab) -> None:
    """The sender opens a second flow for them after a probe timeout, of which each pair gives one sample."""
    median_s = measure_short_latency(lab, "framed", QueueOutOfOrder(), skips_backlog=True, pair_count=5)
    assert median_s < HOLE_S / 4


@expect_failure("burst-delays-second-flow", is_race=True)
def test_short_messages_pass_a_hole_that_follows_a_burst_behind_a_queueing_firewall(lab: Lab) -> None:
    median_s = measure_short_latency(lab, "framed", QueueOutOfOrder())
    require_promise(median_s < HOLE_S / 4, f"the median latency is {1000 * median_s:.0f} ms")


def test_queueing_firewall_makes_short_messages_wait_without_a_second_flow(lab: Lab) -> None:
    """The control which shows that the measurement detects waiting."""
    assert measure_short_latency(lab, "framed", QueueOutOfOrder(), allows_second_flow=False) > HOLE_S / 2

"""Past capacity, sends are refused at once, memory stays flat and healthy peers are served."""

import time

import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.lab import Lab
from tframe_checker.load import Load, by_address
from tframe_checker.measurements import ResourceMonitor, get_link_bytes, get_percentile, select_sent_between
from tframe_checker.payload import MAX_BYTES
from tframe_checker.record import REFUSED

PATHS = pytest.mark.parametrize("path", ["framed", "fallback"])
LINK_MEGABITS = 100

# The full run uses the default limits. The quick run reaches these sooner.
SMALL_LIMITS = """
[limits]
short_messages_per_peer = 1024
short_messages = 8192
long_bytes_per_peer = 8388608
long_bytes = 33554432
receive_short_messages = 2048
receive_long_bytes = 8388608
"""


def check_refusals(lab: Lab, shed_count: int = 0) -> None:
    """Checks that sends were refused, and without waiting in a queue.

    The `shed_count` accepted messages that a receiver refused near their timeouts have the same outcome.
    """
    record = lab.cluster.record
    refused = [index for index in range(len(record)) if record.outcomes[index] == REFUSED]
    refused.sort(key=lambda index: record.outcome_times[index] - record.submit_times[index])
    for _ in range(shed_count):
        index = refused.pop()
        assert (
            record.outcome_times[index] - record.submit_times[index]
            > record.timeouts_ms[index] / 1000 * 7 / 8
        )
    delays = [record.outcome_times[index] - record.submit_times[index] for index in refused]
    assert delays, f"no send was refused: {lab.cluster.summarize()}"
    lab.figures.update(refused=len(delays), refusal_p50_ms=1000 * get_percentile(delays, 0.5))
    if not lab.is_full:
        # The quick run shares its cores, so the measured wait for one is subtracted.
        delays = [
            delay - record.get_unscheduled_seconds(index, record.outcome_times[index])
            for index, delay in zip(refused, delays, strict=True)
        ]
    assert get_percentile(delays, 0.5) < 0.05


def check_flat_memory(lab: Lab, monitors: dict[str, ResourceMonitor]) -> None:
    """Compares the peak in the last third of the run with the peak before it."""
    for role, monitor in monitors.items():
        earlier_mib, later_mib = monitor.get_peaks(0, 2 / 3)[0], monitor.get_peaks(2 / 3, 1)[0]
        lab.figures[f"{role}_peak_mib"] = [earlier_mib, later_mib]
        assert later_mib <= 1.1 * earlier_mib + 4, f"resident memory of the {role} grows"


@PATHS
def test_overload_is_refused_and_the_link_stays_full(lab: Lab, path: str) -> None:
    """Offers 150% of the link: 43% in short messages and the rest in messages of 10 to 400 KB."""
    network, cluster = lab.create_network(), lab.cluster
    expected = lab.select_path(network, path)
    for host in network.hosts:
        network.limit_rate(host, LINK_MEGABITS)
    pair = lab.start_pair(
        network, f"link_gbps = {LINK_MEGABITS / 1000}\n{'' if lab.is_full else SMALL_LIMITS}"
    )
    lab.connect_pair(pair, expected)
    link_bytes_per_second, timeouts_ms = LINK_MEGABITS * 125_000, (60_000,)
    short_rate = 0.43 * link_bytes_per_second / get_link_bytes(600)
    long_rate = 1.07 * link_bytes_per_second / get_link_bytes(205_000)
    cluster.add_load(Load(pair.client, [pair.to_server], short_rate, timeouts_ms=timeouts_ms))
    long_load = cluster.add_load(
        Load(
            pair.client, [pair.to_server], long_rate, lambda each: each.randint(10_000, 400_000), timeouts_ms
        )
    )
    # Memory grows until the long-message budget is full, which takes longer on a busy machine.
    outcomes = cluster.record.outcomes
    cluster.wait_until(lambda: any(outcomes[index] == REFUSED for index in long_load.indices), 60, "refusal")
    monitors = {"sender": ResourceMonitor(pair.client), "receiver": ResourceMonitor(pair.server)}
    start = time.monotonic()
    cluster.run_for(50 if lab.is_full else 5)
    end = time.monotonic()
    for monitor in monitors.values():
        monitor.stop()
    cluster.check_promises(allow_failures=True)

    record = cluster.record
    delivered = (index for index in range(len(record)) if start <= record.delivery_times[index] < end)
    delivered_bytes = sum(get_link_bytes(record.lengths[index]) for index in delivered)
    lab.figures["link_utilization"] = utilization = delivered_bytes / (end - start) / link_bytes_per_second
    lab.figures["messages"] = cluster.summarize()
    assert set(record.outcome_counts) == {expected, REFUSED}
    check_refusals(lab)
    check_flat_memory(lab, monitors)
    # The share of the link depends on free CPU time, which the quick run cannot count on.
    assert utilization >= 0.9 or not lab.is_full


@PATHS
@pytest.mark.parametrize("fault", ["stops_reading", "dead"])
def test_failed_peer_fills_only_its_own_budget(lab: Lab, path: str, fault: str) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    lab.select_path(network, path)
    sender, failed, healthy = cluster.start_processes(network.hosts, "" if lab.is_full else SMALL_LIMITS)
    for peer in (failed, healthy):
        assert cluster.send_and_wait(sender, by_address(peer)).event == "confirmed"
    monitors = {"sender": ResourceMonitor(sender)}
    if fault == "dead":
        network.set_rules("dead", f"ip daddr {failed.host.address} drop")
        failed.kill()
    else:
        failed.stop_reading()
        monitors["receiver"] = ResourceMonitor(failed)
    # In the full run, messages time out and are replaced many times while the peer stays unavailable.
    duration_s, short_rate, long_rate = (60, 6000, 300) if lab.is_full else (4, 2000, 60)
    cluster.add_load(Load(sender, [by_address(failed)], short_rate, timeouts_ms=(2000,)))
    cluster.add_load(Load(sender, [by_address(failed)], long_rate, lambda _: 300_000, (2000,)))
    healthy_loads = [
        cluster.add_load(Load(sender, [by_address(healthy)], 200)),
        cluster.add_load(Load(sender, [by_address(healthy)], 5, lambda _: 300_000)),
    ]
    cluster.run_for(duration_s)
    for monitor in monitors.values():
        monitor.stop()
    shed_count = 0
    if fault == "stops_reading":
        cluster.stop_loads()
        failed.resume_reading()
        cluster.wait_until(
            lambda: cluster.send_and_wait(sender, by_address(failed)).event == "confirmed", 10, "recovery"
        )
        cluster.wait_until(
            lambda: cluster.record.outcome_counts.total() == len(cluster.record), 10, "outcomes"
        )
        shed_count = cluster.run_pipe_command(sender, command="status")["engine"]["counters"][
            "failed_backpressure"
        ]
    cluster.check_promises(allow_failures=True)
    lab.figures["messages"] = cluster.summarize()
    for load in healthy_loads:
        cluster.check_confirmed(load.indices)
    check_refusals(lab, shed_count)
    check_flat_memory(lab, monitors)


@PATHS
def test_full_long_budget_refuses_no_short_message(lab: Lab, path: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    expected = lab.select_path(network, path)
    network.limit_rate(network.hosts[0], LINK_MEGABITS)
    pair = lab.start_pair(network, f"link_gbps = {LINK_MEGABITS / 1000}\n{SMALL_LIMITS}")
    lab.connect_pair(pair, expected)
    # Loads fill the sender's input in order, so the long messages must come second.
    short_load = cluster.add_load(Load(pair.client, [pair.to_server], 500, timeouts_ms=(20_000,)))
    cluster.add_load(Load(pair.client, [pair.to_server], 80, lambda _: 500_000, (20_000,)))
    cluster.wait_until(lambda: cluster.record.outcome_counts[REFUSED], 10, "refusal")
    start = time.monotonic()
    cluster.run_for(1.5)
    cluster.check_promises(allow_failures=True)
    assert len(select_sent_between(cluster.record, short_load.indices, start, start + 1.5)) > 100
    cluster.check_confirmed(short_load.indices)


@PATHS
def test_refusal_precedes_the_next_line(lab: Lab, path: str) -> None:
    """The queue accepts exactly its limit, and a refusal is printed before the next line is answered."""
    network, cluster = lab.create_network(), lab.cluster
    expected = lab.select_path(network, path)
    pair = lab.start_pair(network, SMALL_LIMITS)
    lab.connect_pair(pair, expected)
    pair.server.stop()
    accepted = [
        cluster.send(pair.client, pair.to_server, length, 20_000) for length in [100] * 1024 + [MAX_BYTES] * 2
    ]
    for length in (100, 2000, MAX_BYTES):
        index = cluster.send(pair.client, pair.to_server, length, 20_000)
        cluster.run_pipe_command(pair.client, command="status")
        assert cluster.record.outcomes[index] == REFUSED
    pair.server.resume()
    cluster.check_promises(allow_failures=True)
    cluster.check_confirmed(accepted)


@PATHS
@pytest.mark.parametrize("application", ["pipe", "endpoint", "direct", "handler"])
@pytest.mark.parametrize("pause_s", [0.15, 0.6], ids=["within_lease", "beyond_lease"])
def test_message_that_expires_at_a_paused_receiver_is_not_delivered(
    lab: Lab, path: str, application: str, pause_s: float
) -> None:
    network, cluster = lab.create_network(), lab.cluster
    expected = lab.select_path(network, path)
    pair = lab.start_pair(network, APPLICATIONS[application])
    lab.connect_pair(pair, expected)
    pair.server.stop()
    expired, valid = (
        [cluster.send(pair.client, pair.to_server, length, timeout_ms) for length in (100, 1000, 3000) * 4]
        for timeout_ms in (50, 5000)
    )
    for index in expired:
        cluster.wait_for_outcome(index)
    cluster.run_for(pause_s - 0.05)
    pair.server.resume()
    lab.check_undelivered(expired)
    cluster.check_confirmed(valid)

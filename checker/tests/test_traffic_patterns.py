"""Traffic other than a steady load, under faults. Each test ends with a check of progress."""

import random
import time
from collections.abc import Sequence

import pytest

from tframe_checker.cluster import APPLICATIONS
from tframe_checker.daemon import Daemon
from tframe_checker.known_issues import expect_failure, require_promise
from tframe_checker.lab import Lab, Pair
from tframe_checker.load import Destination, Load, by_address, by_name, mix_lengths
from tframe_checker.network import SYN_ONLY, Network
from tframe_checker.process import PIPE_BYTES, PipeProcess
from tframe_checker.record import PENDING, REFUSED

RECOVERY_S = 1.0
LONG_TIMEOUT_MS = 60_000
# Longer than an endpoint keeps an unanswered flow, or the proof of an address.
LONG_FAULT_S = 12


def require_confirmed(lab: Lab, indices: Sequence[int]) -> None:
    assert indices
    for index in indices:
        outcome = lab.cluster.wait_for_outcome(index)
        require_promise(outcome.event == "confirmed", lab.cluster.record.describe_message(index))


def check_recovery_time(lab: Lab, pair: Pair, start: float, end: float) -> None:
    """The promise assumes spare CPU, so the measured time without a core does not count."""
    logs = [process.incarnation.scheduling_delays for process in (pair.client, pair.server)]
    delay_s = sum(log.get_delay_seconds(start, end) for log in (*logs, lab.cluster.record.checker_delays))
    require_promise(end - start - delay_s < RECOVERY_S, f"the recovery took {end - start:.3f} s")


def check_send(lab: Lab, pair: Pair, sender: PipeProcess, destination: Destination) -> None:
    record = lab.cluster.record
    index = lab.cluster.send(sender, destination, 100)
    require_confirmed(lab, [index])
    check_recovery_time(lab, pair, record.submit_times[index], record.outcome_times[index])


def check_progress(lab: Lab, pair: Pair) -> None:
    """Sends once in each direction. The server is first, because the client's send would dial for it."""
    for sender, destination in reversed(pair.directions):
        check_send(lab, pair, sender, destination)


def check_progress_after_overload(lab: Lab, pair: Pair, load: Load) -> None:
    """As check_progress, but the client's send may be refused until the backlog of its load has drained.

    The limit on the recovery counts from the first of those sends.
    """
    cluster, record = lab.cluster, lab.cluster.record
    check_send(lab, pair, pair.server, pair.to_client)
    index = cluster.send(pair.client, pair.to_server, 100)
    start = record.submit_times[index]
    while cluster.wait_for_outcome(index) == REFUSED:
        submitted_at = record.submit_times[index]
        has_backlog = any(
            record.outcomes[other] is PENDING or record.outcome_times[other] > submitted_at
            for other in load.indices
        )
        require_promise(has_backlog, record.describe_message(index))
        check_recovery_time(lab, pair, start, record.outcome_times[index])
        cluster.run_for(0.01)
        index = cluster.send(pair.client, pair.to_server, 100)
    require_confirmed(lab, [index])
    check_recovery_time(lab, pair, start, record.outcome_times[index])


def run_outage(lab: Lab, network: Network, duration_s: float) -> None:
    network.set_rules("outage", "drop")
    lab.cluster.run_for(duration_s)
    network.clear_rules("outage")


def block_reader(lab: Lab, sender: PipeProcess, receiver: PipeProcess) -> int:
    """Fills the output of receiver with one message, so that later ones wait in its queue."""
    receiver.stop_reading()
    index = lab.cluster.send(sender, by_address(receiver), 2 * PIPE_BYTES, LONG_TIMEOUT_MS)
    lab.cluster.run_for(0.5)
    return index


@pytest.mark.parametrize("application", ["pipe", "three_engines"])
@pytest.mark.parametrize("fault", ["blocked_framing", "moved_server", "outage"])
def test_sparse_sends_with_short_timeouts_recover(lab: Lab, fault: str, application: str) -> None:
    network, cluster, config = lab.create_network(3), lab.cluster, APPLICATIONS[application]
    pair = lab.start_pair(network, config)
    if fault == "blocked_framing":
        lab.select_path(network, "fallback")
    else:
        lab.connect_pair(pair)
    if fault == "moved_server":
        assert cluster.terminate_process(pair.server) == 0
        pair.server = cluster.start_process(pair.server.name, network.hosts[2], config=config)
        pair.to_server = by_address(pair.server)
    elif fault == "outage":
        network.set_rules("outage", "drop")
    # No timeout covers a fallback or a succession, and no two sends are close enough to share one.
    events: list[str] = []
    while len(events) < 5 and "confirmed" not in events:
        events.append(cluster.send_and_wait(pair.client, pair.to_server, timeout_ms=150).event)
        network.clear_rules("outage")
        cluster.run_for(2.5)
    lab.figures["sends"] = len(events)
    require_promise("confirmed" in events, cluster.summarize())
    check_progress(lab, pair)
    cluster.check_promises(allow_failures=True)


@pytest.mark.parametrize("path", ["framed", "fallback"])
def test_long_timeouts_outlast_an_outage(lab: Lab, path: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    pair = lab.start_pair(network)
    lab.connect_pair(pair, lab.select_path(network, path))
    block_reader(lab, pair.client, pair.server)
    for sender, destination in pair.directions:
        cluster.add_load(Load(sender, [destination], 20, mix_lengths(0.02), (LONG_TIMEOUT_MS,)))
    cluster.run_for(1)
    network.set_rules("outage", "drop")
    cluster.run_for(0.5)
    pair.server.resume_reading()
    run_outage(lab, network, LONG_FAULT_S)
    cluster.stop_loads()
    # On kernel TCP, a short message may wait for the backlog.
    if path == "framed":
        check_progress(lab, pair)
    require_confirmed(lab, range(len(cluster.record)))
    check_progress(lab, pair)
    cluster.check_promises()


@pytest.mark.parametrize("is_attached", [False, True], ids=["embedded", "attached"])
@pytest.mark.parametrize("interval_s", [0.05, 0.7], ids=["slow", "periodic"])
def test_late_reader_gets_every_message_across_outages(
    lab: Lab, interval_s: float, is_attached: bool
) -> None:
    network, cluster = lab.create_network(), lab.cluster
    client, host = cluster.start_process("client", network.hosts[0]), network.hosts[1]
    server = (
        Daemon(lab, host).start_client("server") if is_attached else cluster.start_process("server", host)
    )
    pair = Pair(client, server, by_address(server), by_name(client))
    lab.connect_pair(pair)
    load = Load(
        client, [pair.to_server], 1000, mix_lengths(0.05), (20, LONG_TIMEOUT_MS), window_bytes=16 << 20
    )
    load.window_messages = 500
    cluster.add_load(load)
    for duration_s, rules in ((2, []), (0.3, ["drop"]), (2, []), (LONG_FAULT_S, ["drop"]), (2, [])):
        network.set_rules("outage", *rules)
        end = time.monotonic() + duration_s
        while time.monotonic() < end:
            server.stop_reading()
            cluster.run_for(interval_s)
            server.resume_reading()
            time.sleep(0.004)
    cluster.stop_loads()
    check_progress_after_overload(lab, pair, load)
    record = cluster.record
    for index in load.indices:
        # An overloaded reader may cause a refusal, but not the failure of an accepted message.
        if record.timeouts_ms[index] == LONG_TIMEOUT_MS and cluster.wait_for_outcome(index) != REFUSED:
            require_confirmed(lab, [index])
    check_progress(lab, pair)
    cluster.check_promises(allow_failures=True)


@pytest.mark.parametrize("fault", ["none", "outage", "reconnect"])
def test_many_cancellations_end_their_sends_and_no_other(lab: Lab, fault: str) -> None:
    network, cluster, record = lab.create_network(), lab.cluster, lab.cluster.record
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    sender, receiver = pair.server, pair.client
    retained = [block_reader(lab, sender, receiver)]
    generator = random.Random(cluster.seed)
    indices = [
        cluster.send(sender, by_address(receiver), generator.choice((100, 1100, 3000)), LONG_TIMEOUT_MS)
        for _ in range(6000)
    ]
    cluster.wait_until(sender.has_consumed_input, 10, "consumption of input")
    if fault == "outage":
        network.set_rules("faults", "drop")
    elif fault == "reconnect":
        network.set_rules("faults", f"ip saddr {sender.host.address} {SYN_ONLY} drop")
        cluster.run_pipe_command(sender, command="reconnect")
    cluster.run_for(1)
    cancelled = [index for index in indices if record.outcomes[index] is PENDING]
    assert len(cancelled) > 3000, cluster.summarize()
    generator.shuffle(cancelled)
    retained += [cancelled.pop() for _ in range(300)]
    for index in cancelled:
        cluster.write_line(sender, {"command": "cancel", "id": index})
    deadline = time.monotonic() + 10
    while sender.outstanding_count > len(retained) and time.monotonic() < deadline:
        cluster.run_for(0.05)
    require_promise(
        {record.outcomes[index].detail for index in cancelled} == {"cancelled"}, cluster.summarize()
    )
    network.clear_rules("faults")
    receiver.resume_reading()
    check_progress(lab, pair)
    require_confirmed(lab, retained)
    cluster.check_promises(allow_failures=True)


@pytest.mark.parametrize("verdict", ["drop", "reject with tcp reset"], ids=["dropped", "refused"])
@pytest.mark.parametrize("fault", ["outage", "drain", "kill"])
def test_client_that_cannot_be_dialled_is_reached_again(lab: Lab, fault: str, verdict: str) -> None:
    network, cluster = lab.create_network(), lab.cluster
    network.set_rules("one_way", f"ip daddr {network.hosts[0].address} {SYN_ONLY} {verdict}")
    pair = lab.start_pair(network)
    lab.connect_pair(pair)
    if fault == "outage":
        network.set_rules("outage", "drop")
        cluster.send_all(pair.directions, 1000)
        run_outage(lab, network, 3)
    else:
        if fault == "drain":
            assert cluster.terminate_process(pair.server) == 0
        pair.server.kill()
        pair.server = cluster.start_process(pair.server.name, pair.server.host)
    start = time.monotonic()
    lab.figures["recovery_s"] = recovery_s = lab.wait_for_confirmation(pair.server, pair.to_client, 20)
    check_recovery_time(lab, pair, start, start + recovery_s)
    check_progress(lab, pair)
    cluster.check_promises(allow_failures=True)


@pytest.mark.parametrize(
    "duration_s", [3, pytest.param(LONG_FAULT_S, marks=expect_failure("full-table-ends-established-flow"))]
)
def test_full_firewall_table_fails_only_new_pairs(lab: Lab, duration_s: int) -> None:
    network, cluster = lab.create_network(3), lab.cluster
    client, server, newcomer = cluster.start_processes(network.hosts)
    pair, new_pair = (Pair(each, server, by_address(server), by_address(each)) for each in (client, newcomer))
    lab.connect_pair(pair)
    # A namespace cannot set the size of the table, so a rule drops what would need an entry.
    network.set_rules("full", "ct state new drop")
    loads = lab.start_traffic(pair, 20)
    for direction in new_pair.directions:
        assert cluster.send_and_wait(*direction, timeout_ms=500 * duration_s) == (
            "failed",
            "unreachable",
            "no",
        )
    cluster.stop_loads()
    require_confirmed(lab, [index for load in loads for index in load.indices])
    network.clear_rules("full")
    check_progress(lab, new_pair)
    cluster.check_promises(allow_failures=True)

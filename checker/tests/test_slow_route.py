"""Long messages resume at full speed when a congested route becomes fast."""

import pytest

from tframe_checker.known_issues import require_promise
from tframe_checker.lab import Lab
from tframe_checker.load import by_address
from tframe_checker.network import HOST_INTERFACE
from tframe_checker.payload import MAX_BYTES
from tframe_checker.process import build_affinity_wrapper, split_cores


@pytest.mark.full
def test_long_messages_to_90_peers_finish_after_a_slow_route(lab: Lab) -> None:
    network, cluster = lab.create_network(), lab.cluster
    host, sink_host = network.hosts
    cluster.default_wrapper = build_affinity_wrapper(split_cores(3)[0])
    sender = cluster.start_process("sender", host)
    sinks = [cluster.spawn_process(f"sink{port}", sink_host, port=port) for port in range(7000, 7090)]
    cluster.wait_for_ready(*sinks)
    for sink in sinks:
        assert cluster.send_and_wait(sender, by_address(sink), 1 << 20).event == "confirmed"
    shaper = f"tc qdisc replace dev {HOST_INTERFACE} root tbf burst 100k limit 20m rate"
    host.namespace.run_command(f"{shaper} 200kbit")
    indices = [cluster.send(sender, by_address(sink), MAX_BYTES, 30_000) for sink in sinks]
    cluster.run_for(10)
    host.namespace.run_command(f"{shaper} 1gbit")
    failed_count = sum(cluster.wait_for_outcome(index).event != "confirmed" for index in indices)
    cluster.check_promises(allow_failures=True)
    require_promise(not failed_count, f"{failed_count} of {len(indices)} sends failed")

"""The settings `short_dscp`, `ecn` and `tags` decide what a firewall sees in the headers."""

import pytest

from tframe_checker.lab import Lab
from tframe_checker.payload import MAX_BYTES
from tframe_checker.record import CONFIRMED_FRAMED

MATCHES = {
    "dscp": "ip dscp != 0",
    "ecn": "ip ecn != not-ect",
    "tags": "tcp window >= 0x8400 ip length > 1000",
}


@pytest.mark.parametrize(
    ("config", "expected"),
    [
        ("", {"ecn", "tags"}),
        ("short_dscp = 46", {"dscp", "ecn", "tags"}),
        ("ecn = false", {"tags"}),
        ("tags = false", {"ecn"}),
    ],
)
def test_headers_follow_the_settings(lab: Lab, config: str, expected: set[str]) -> None:
    network = lab.create_network()
    for name, match in MATCHES.items():
        network.set_rules(f"count_{name}", f"ip protocol tcp {match} counter name hits")
    pair = lab.start_pair(network, config)
    lab.connect_pair(pair)
    for sender, destination in pair.directions:
        assert lab.cluster.send_and_wait(sender, destination, MAX_BYTES) == CONFIRMED_FRAMED
    assert {name for name in MATCHES if network.get_hit_count(f"count_{name}")} == expected

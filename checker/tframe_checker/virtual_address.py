"""An address that the router translates to backends which the test changes."""

import time
from collections.abc import Sequence

from .load import Destination
from .network import DESTINATION_NAT_HOOK, PORT, Host, Network
from .record import Ownership


def delete_translations(network: Network, address: str, backend_addresses: Sequence[str]) -> int:
    """Deletes the entries of address until all are of backend_addresses. Returns the number of attempts."""
    selector, sources = f"--orig-dst {address}", tuple(f"src={each} " for each in backend_addresses)
    attempt_count = 0
    while True:
        attempt_count += 1
        # conntrack exits with 1 if no entry matches, and stops early if one expires meanwhile.
        network.router.run_command(f"conntrack --delete {selector}", statuses=(0, 1))
        lines = network.router.run_command(f"conntrack --dump {selector}").splitlines()
        if all(line[line.rindex("src=") :].startswith(sources) for line in lines):
            return attempt_count


class VirtualAddress:
    """A layer-4 load balancer that records which backends own its address at each time."""

    def __init__(self, network: Network, *backends: Host, number: int = 1) -> None:
        self._network, self._table, self._ownership = network, f"balancer{number}", Ownership()
        self.address = f"10.88.100.{number}"
        self.destination = Destination(f"{self.address}:{PORT}", self._ownership)
        self.set_backends(*backends)

    def set_backends(self, *backends: Host) -> None:
        """Spreads new connections over backends, and forgets the existing connections of this address."""
        start = time.monotonic()
        entries = ", ".join(f"{index} : {backend.address}" for index, backend in enumerate(backends))
        rule = f"ip daddr {self.address} dnat to numgen inc mod {len(backends)} map {{ {entries} }}"
        self._network.set_rules(self._table, rule, hook=DESTINATION_NAT_HOOK)
        delete_translations(self._network, self.address, [backend.address for backend in backends])
        locations = [f"{backend.address}:{PORT}" for backend in backends]
        self._ownership.replace_owners(locations, start, time.monotonic())

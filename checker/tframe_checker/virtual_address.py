"""An address that the router translates to backends which the test changes."""

import time

from .load import Destination
from .network import DESTINATION_NAT_HOOK, PORT, Host, Network
from .record import Ownership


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
        router, selector = self._network.router, f"--orig-dst {self.address}"
        addresses = [f"src={backend.address} " for backend in backends]

        def has_former_backend() -> bool:
            lines = router.run_command(f"conntrack --dump {selector}").splitlines()
            return any(not line[line.rindex("src=") :].startswith(tuple(addresses)) for line in lines)

        # conntrack exits with 1 if no entry matches, and stops early if one expires meanwhile.
        while True:
            router.run_command(f"conntrack --delete {selector}", statuses=(0, 1))
            if not has_former_backend():
                break
        locations = [f"{backend.address}:{PORT}" for backend in backends]
        self._ownership.replace_owners(locations, start, time.monotonic())

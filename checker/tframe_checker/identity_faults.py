"""A fault schedule in which names collide, processes and addresses move, and state is lost."""

import itertools
from functools import partial

from .cluster import Cluster
from .faults import DURATIONS_S, TIMEOUTS_MS, FaultSchedule
from .load import Destination, Load, by_name
from .network import PORT, Host, Network
from .process import PipeProcess
from .record import Ownership
from .virtual_address import VirtualAddress

# A successor starts at another address, while its predecessor is dead, paused or running.
MOVE_AFTER_KILL, MOVE_DURING_PAUSE, NAME_COLLISION = MOVES = (
    "move after kill",
    "move during pause",
    "name collision",
)
CHANGE_BACKENDS = "change backends"
FLUSH_FIREWALL = "flush firewall"
TRANSIENT_PEERS = "transient peers"
IDENTITY_FAULTS = (*MOVES, CHANGE_BACKENDS, FLUSH_FIREWALL, TRANSIENT_PEERS)

NAMED_NODE_COUNT = 3
CLONE_COUNT = 2
HOST_COUNT = NAMED_NODE_COUNT + CLONE_COUNT + 3
# How long a predecessor or a transient peer keeps running.
LIFETIMES_S = (0.5, 1.0, 2.5)


class IdentityFaultSchedule(FaultSchedule):
    """Three named nodes move among six hosts, beside two clones behind NAT.

    Every process sends to every host's address, to two load balancers and to the other names.
    """

    def __init__(self, cluster: Cluster, network: Network, messages_per_second: float, config: str) -> None:
        node_count = NAMED_NODE_COUNT + CLONE_COUNT
        hosts = network.hosts[:NAMED_NODE_COUNT]
        hosts += map(network.create_nat_container, network.hosts[NAMED_NODE_COUNT:node_count])
        super().__init__(cluster, network, messages_per_second, config, hosts)
        self._free_hosts = network.hosts[node_count:]
        self._transient_numbers = itertools.count(1)
        self._balancers = [VirtualAddress(network, *hosts[:count], number=count) for count in (1, 2)]
        addresses = [f"{host.address}:{PORT}" for host in network.hosts]
        self._addresses = [Destination(address, Ownership(address)) for address in addresses]
        self._addresses += [balancer.destination for balancer in self._balancers]
        for load in self.loads:
            names = [by_name(node) for node in self.nodes[:NAMED_NODE_COUNT] if node is not load.sender]
            load.destinations = self._addresses + names

    def _inject_fault(self, kind: str) -> None:
        generator = self._generator
        if kind in MOVES:
            index = generator.randrange(NAMED_NODE_COUNT)
            if not (self.nodes[index].can_send and self._free_hosts):
                return
            self._move_node(kind, index, self._free_hosts.pop(generator.randrange(len(self._free_hosts))))
        elif kind == CHANGE_BACKENDS:
            backends = generator.sample([node.host for node in self.nodes], generator.choice((1, 2)))
            generator.choice(self._balancers).set_backends(*backends)
        elif kind == FLUSH_FIREWALL:
            self.network.router.run_command("conntrack --flush")
        elif kind == TRANSIENT_PEERS:
            for number in itertools.islice(self._transient_numbers, 3):
                host = generator.choice(self.network.hosts[:NAMED_NODE_COUNT])
                peer = self.cluster.spawn_process(f"transient{number}", host, port=PORT + 10 * number)
                self.cluster.add_load(Load(peer, self._addresses, 100, timeouts_ms=TIMEOUTS_MS))
                self._schedule_repair(generator.choice(LIFETIMES_S), peer.kill)
        else:
            super()._inject_fault(kind)
            return
        self.fault_counts[kind] += 1

    def _move_node(self, kind: str, index: int, host: Host) -> None:
        predecessor, lifetime_s = self.nodes[index], self._generator.choice(LIFETIMES_S)
        if kind == MOVE_AFTER_KILL:
            predecessor.kill()
        elif kind == MOVE_DURING_PAUSE:
            pause_s = 0.4 + self._generator.choice(DURATIONS_S)
            lifetime_s += pause_s
            predecessor.stop()
            self._schedule_repair(pause_s, predecessor.resume)
        self._restart_node(index, host)
        self.cluster.add_load(Load(predecessor, self.loads[index].destinations, 200, timeouts_ms=TIMEOUTS_MS))
        self._schedule_repair(lifetime_s, partial(self._free_host, predecessor))

    def _free_host(self, predecessor: PipeProcess) -> None:
        predecessor.kill()
        self._free_hosts.append(predecessor.host)

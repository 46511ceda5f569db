"""All-to-all load under a seeded schedule of overlapping process and network faults."""

import heapq
import itertools
import random
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

from .cluster import Cluster
from .load import Load, by_address, mix_lengths
from .network import FRAMED, Host, Network
from .process import PipeProcess

PROCESS_FAULTS = ("kill", "pause")
PARTITIONS = ("one-way partition", "two-way partition")
BLOCK_FRAMING = "block framing"

# Fault durations straddle the stall timer (200 ms), the lease (300 ms) and the send timeouts.
DURATIONS_S = (0.0, 0.02, 0.1, 0.2, 0.3, 0.35, 0.6, 1.2)
TIMEOUTS_MS = (50, 300, 1000, 3000, 3000)


class FaultSchedule:
    def __init__(
        self,
        cluster: Cluster,
        network: Network,
        messages_per_second: float,
        config: str = "",
        hosts: Sequence[Host] = (),
    ) -> None:
        self.cluster, self.network, self.config = cluster, network, config
        self.nodes = [self._spawn_node(f"node{host.index}", host) for host in hosts or network.hosts]
        cluster.wait_for_ready(*self.nodes)
        self.fault_counts: Counter[str] = Counter()
        self.loads = [
            cluster.add_load(
                Load(
                    node,
                    [by_address(peer) for peer in self.nodes if peer is not node],
                    messages_per_second / len(self.nodes),
                    mix_lengths(long_share=0.001),
                    TIMEOUTS_MS,
                )
            )
            for node in self.nodes
        ]
        # Indices of the nodes that no process fault may hit.
        self.protected: set[int] = set()
        self._generator = random.Random(cluster.seed)
        self._repairs: list[tuple[float, int, Callable[[], None]]] = []
        self._rules: dict[int, list[str]] = {}
        self._fault_numbers = itertools.count()

    def inject_faults(self, kinds: tuple[str, ...], mean_gap_s: float, is_done: Callable[[], bool]) -> None:
        """Injects faults until is_done, then repairs all of them."""
        next_fault_time = time.monotonic()
        while not is_done():
            self._run_repairs()
            if time.monotonic() >= next_fault_time:
                self._inject_fault(self._generator.choice(kinds))
                next_fault_time = time.monotonic() + self._generator.expovariate(1 / mean_gap_s)
        while self._repairs:
            self._run_repairs()
        self.cluster.wait_for_ready(*self.nodes)

    def has_injected(self, fault_count: int) -> bool:
        return self.fault_counts.total() >= fault_count

    def check_promises_and_liveness(self) -> None:
        """Ends the run, after every pair has exchanged a short and a long message."""
        self.cluster.stop_loads()
        self.cluster.wait_until(lambda: not any(node.outstanding_count for node in self.nodes), 5, "drain")
        pairs = list(itertools.permutations(self.nodes, 2))
        required_indices = []
        # The first message after a restart may fail: it is how the sender learns of the restart.
        for length, must_succeed in ((100, False), (100, True), (200_000, True)):
            indices = [self.cluster.send(sender, by_address(receiver), length) for sender, receiver in pairs]
            for index in indices:
                self.cluster.wait_for_outcome(index)
            if must_succeed:
                required_indices += indices
        self.cluster.check_promises(allow_failures=True)
        self.cluster.check_confirmed(required_indices)

    def _run_repairs(self) -> None:
        while self._repairs and self._repairs[0][0] <= time.monotonic():
            heapq.heappop(self._repairs)[2]()
        self.cluster.run_for(0.005)

    def _inject_fault(self, kind: str) -> None:
        generator, number = self._generator, next(self._fault_numbers)
        index, peer_index = generator.sample(range(len(self.nodes)), 2)
        node, peer = self.nodes[index], self.nodes[peer_index]
        duration_s = generator.choice(DURATIONS_S)
        repair: Callable[[], None]
        if kind in PROCESS_FAULTS:
            if index in self.protected or not node.can_send:
                return
            if kind == "kill":
                node.kill()
                repair = partial(self._restart_node, index)
            else:
                node.stop()
                repair = node.resume
        else:
            # Half of the network faults separate one pair, and half one host from all others.
            peers = generator.choice((peer.host.address, "0.0.0.0/0"))
            directions = [f"ip saddr {node.host.address} ip daddr {peers}"]
            directions.append(f"ip saddr {peers} ip daddr {node.host.address}")
            generator.shuffle(directions)
            count = {"one-way partition": 1, "two-way partition": 2}.get(kind) or generator.choice((1, 2))
            match = FRAMED if kind == BLOCK_FRAMING else ""
            self._update_rules(number, [f"{direction} {match} drop" for direction in directions[:count]])
            repair = partial(self._update_rules, number, [])
        self.fault_counts[kind] += 1
        self._schedule_repair(duration_s, repair)

    def _schedule_repair(self, delay_s: float, repair: Callable[[], None]) -> None:
        heapq.heappush(self._repairs, (time.monotonic() + delay_s, next(self._fault_numbers), repair))

    def _spawn_node(self, name: str, host: Host) -> PipeProcess:
        """Containers get the default name, so all of them have one address and one machine ID."""
        return self.cluster.spawn_process(
            name, host, config=self.config, has_default_name=bool(host.private_address)
        )

    def _restart_node(self, index: int, host: Host | None = None) -> None:
        previous = self.nodes[index]
        self.nodes[index] = self._spawn_node(previous.name, host or previous.host)
        self.loads[index].sender = self.nodes[index]

    def _update_rules(self, number: int, rules: list[str]) -> None:
        self._rules[number] = rules
        self.network.set_rules("faults", *itertools.chain.from_iterable(self._rules.values()))

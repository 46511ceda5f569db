"""A fault schedule in which operators act on loaded endpoints and daemons."""

from collections import Counter
from functools import partial

import orjson

from .cluster import APPLICATIONS
from .daemon import Daemon, ReattachingRecord
from .faults import DURATIONS_S, FaultSchedule
from .lab import Lab
from .load import Load, by_address
from .network import Host, Network
from .process import PipeProcess

RECONNECT = "reconnect"
# The old flows get no acknowledgment, so they retransmit while their peers move to other engines.
FLUSH_AND_RECONNECT = "flush firewall and reconnect"
FORCE_TCP = "force TCP"
DRAIN = "drain"
CHANGE_POLICY = "change policy"
OVERLOAD = "overload"
RESTART_DAEMON = "restart daemon"
OPERATIONS = (RECONNECT, FLUSH_AND_RECONNECT, FORCE_TCP, DRAIN, CHANGE_POLICY, OVERLOAD, RESTART_DAEMON)

# By host. The last is attached to a daemon.
HOST_APPLICATIONS = ("three_engines", "three_handlers", "three_engines", "endpoint")
METRICS_ADDRESS = "127.0.0.1:9400"


class OperationSchedule(FaultSchedule):
    def __init__(self, lab: Lab, network: Network, messages_per_second: float) -> None:
        lab.cluster.record = ReattachingRecord()
        self.daemon = Daemon(lab, network.hosts[-1], "engines = 2")
        # The sums over the processes that have drained or were given to collect_counters.
        self.counters: Counter[str] = Counter()
        super().__init__(lab.cluster, network, messages_per_second)

    def collect_counters(self, node: PipeProcess) -> None:
        status = node.host.namespace.run_command(
            f"{self.cluster.binary} stat --json {METRICS_ADDRESS}", statuses=(0, 1)
        )
        # This raises the error of a process that has exited.
        self.cluster.wait_until(lambda: status, 2, f"status of {node.name}")
        for engine in orjson.loads(status)["engines"]:
            self.counters.update(engine["counters"])

    def _spawn_node(self, name: str, host: Host) -> PipeProcess:
        config = f'{APPLICATIONS[HOST_APPLICATIONS[host.index]]}\nmetrics_address = "{METRICS_ADDRESS}"'
        if host is self.daemon.host:
            return self.daemon.spawn_client(name, config=config)
        return self.cluster.spawn_process(name, host, config=config)

    def _inject_fault(self, kind: str) -> None:
        if kind not in OPERATIONS:
            super()._inject_fault(kind)
            return
        index, peer_index = self._generator.sample(range(len(self.nodes)), 2)
        node, peer = self.nodes[index], self.nodes[peer_index]
        duration_s = self._generator.choice(DURATIONS_S)
        if not (self.daemon.is_running if kind == RESTART_DAEMON else node.can_send):
            return
        if kind in (RECONNECT, FLUSH_AND_RECONNECT):
            if kind == FLUSH_AND_RECONNECT:
                self.network.router.run_command("conntrack --flush")
                self.cluster.run_for(0.02)
            self._write_command(node, command="reconnect")
        elif kind == FORCE_TCP:
            to = self._generator.choice(({}, {"to": peer.address}))
            force_tcp = partial(self._write_command, node, command="force_tcp", **to)
            force_tcp(enabled=True)
            self._schedule_repair(duration_s, partial(force_tcp, enabled=False))
        elif kind == CHANGE_POLICY:
            selector = f"src {node.host.address} dst {peer.host.address} dir out"
            node.host.namespace.run_ip(f"xfrm policy update {selector} action block")
            self._schedule_repair(duration_s, partial(node.host.namespace.run_ip, "xfrm policy flush"))
        elif kind == OVERLOAD:
            timeouts_ms = (100,) * 19 + (3000,)
            self.cluster.add_load(
                Load(node, [by_address(peer)], 8000, lambda _: 1000, timeouts_ms, message_count=1500)
            )
        elif kind == DRAIN:
            self.collect_counters(node)
            self.cluster.close_input(node)
            node.child.terminate()
            self._restart_after_exit(index)
        else:
            self.daemon.check_log()
            self.daemon.is_running = False
            self._generator.choice((self.daemon.child.terminate, self.daemon.child.kill))()
            self._restart_daemon_after_exit()
        self.fault_counts[kind] += 1

    def _write_command(self, node: PipeProcess, **fields: object) -> None:
        if not node.is_closing:
            self.cluster.write_line(node, fields)

    def _restart_after_exit(self, index: int) -> None:
        node = self.nodes[index]
        if node.has_output:
            self._schedule_repair(0.02, partial(self._restart_after_exit, index))
        else:
            assert node.child.wait() == 0, node.log_path.read_text()
            self._restart_node(index)

    def _restart_daemon_after_exit(self) -> None:
        if self.daemon.child.poll() is None:
            self._schedule_repair(0.02, self._restart_daemon_after_exit)
        else:
            self.daemon.start()

"""Overlapping random faults, with one thread for each host and group of faults."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from ..network import DESTINATION_NAT_HOOK, FRAMED, HOST_INTERFACE, TAGGED
from ..virtual_address import delete_translations
from .fleet import Fleet, read_clock
from .scenario import HOST_COUNT

VIRTUAL_ADDRESS = f"10.89.{HOST_COUNT}.2"
BACKEND_HOSTS = (2, 4, 5)
ALL_HOSTS = range(HOST_COUNT + 1)
NETWORK_THREAD_COUNT = 2
# Around the stall timer, the lease and the start delay.
CRITICAL_DURATIONS_S = (0.1, 0.2, 0.3, 0.306, 0.35, 0.4, 0.6)


class Injector:
    """Injects one fault at a time. A fault is a method `inject_NAME`, which also repairs it."""

    def __init__(self, fleet: Fleet, seed: str, host: int) -> None:
        self.fleet, self.host = fleet, host
        self.generator = random.Random(f"{fleet.lab.cluster.seed} {seed} {host}")
        self.duration_s = 0.0

    def run_faults(self, kinds: tuple[str, ...], mean_gap_s: float, deadline: float) -> None:
        while kinds:
            time.sleep(min(self.generator.expovariate(1 / mean_gap_s), max(0, deadline - time.monotonic())))
            if time.monotonic() >= deadline:
                return
            kind = self.generator.choice(kinds)
            self.prepare_fault()
            description = f"{kind} at host {self.host}, {self.duration_s:.3f} s"
            self.fleet.log_event("fault", time_ns=read_clock(), description=description)
            getattr(self, f"inject_{kind}")()

    def prepare_fault(self) -> None:
        generator, draw, long_outage_s = (
            self.generator,
            self.generator.random(),
            self.fleet.scenario.long_outage_s,
        )
        if long_outage_s and generator.random() < 0.3:
            self.duration_s = generator.uniform(3, long_outage_s)
        elif draw < 0.45:
            self.duration_s = generator.choice(CRITICAL_DURATIONS_S) + generator.uniform(-0.015, 0.015)
        else:
            self.duration_s = 10.05 if draw > 0.985 else 0.01 * 300 ** generator.random()

    def wait_briefly(self) -> None:
        time.sleep(self.generator.choice([0, 0, min(self.duration_s, 1)]))


class ProcessInjector(Injector):
    def _start_successor(self, *, moves: bool = False) -> None:
        moves = moves and self.host not in self.fleet.scenario.dpdk_hosts
        self.fleet.start_node(self.host, self.fleet.nodes[self.host].suffix ^ moves)

    def inject_pause(self) -> None:
        self.fleet.nodes[self.host].pause()
        time.sleep(self.duration_s)
        self.fleet.nodes[self.host].resume()

    def inject_kill(self, *, moves: bool = False) -> None:
        self.fleet.nodes[self.host].kill()
        self.wait_briefly()
        self._start_successor(moves=moves)

    def inject_move(self) -> None:
        self.inject_kill(moves=True)

    def inject_pause_kill(self) -> None:
        self.fleet.nodes[self.host].pause()
        time.sleep(self.duration_s)
        self.inject_kill()

    def inject_drain(self) -> None:
        self.fleet.nodes[self.host].drain()
        self._start_successor()
        time.sleep(1)

    def inject_stale_resume(self) -> None:
        """Replaces a paused process at another address, and then resumes it."""
        self.inject_overlap(pauses=True)

    def inject_overlap(self, *, pauses: bool = False) -> None:
        """Starts a successor at another address while the process runs."""
        if self.host in self.fleet.scenario.dpdk_hosts:
            return self.inject_kill()
        predecessor = self.fleet.nodes[self.host]
        predecessor.wait_for_bind()
        if pauses:
            predecessor.pause()
        self._start_successor(moves=True)
        time.sleep(0.3 + self.duration_s + self.generator.random())
        predecessor.resume()
        time.sleep(1.5)
        predecessor.kill()


class DaemonInjector(Injector):
    @contextmanager
    def _log_outage(self, *, ends_sessions: bool) -> Iterator[None]:
        start = read_clock()
        with self.fleet.log_disruption(self.host, ends_sessions=ends_sessions):
            yield
        self.fleet.log_event("daemon_outage", host=self.host, start=start, end=read_clock())

    def inject_pause_daemon(self) -> None:
        with self._log_outage(ends_sessions=False):
            self.fleet.daemons[self.host].stop()
            time.sleep(min(self.duration_s, 3))
            self.fleet.daemons[self.host].resume()

    def _restart_daemon(self, stop: Callable[[], None]) -> None:
        with self._log_outage(ends_sessions=True):
            stop()
            self.wait_briefly()
            self.fleet.daemons[self.host].start()
            time.sleep(1)

    def inject_kill_daemon(self) -> None:
        self._restart_daemon(self.fleet.daemons[self.host].kill)

    def inject_drain_daemon(self) -> None:
        self._restart_daemon(partial(self.fleet.daemons[self.host].drain, timeout_s=40))


class HostInjector(Injector):
    _command_count = 0

    def _count_command(self, control: str) -> None:
        self._command_count = (self._command_count + self.generator.randrange(1, 30)) % 256
        self.fleet.set_control(self.host, control, self._command_count)

    def _hold_control(self, control: str, value: int) -> None:
        self.fleet.set_control(self.host, control, value)
        time.sleep(min(self.duration_s, 2))
        self.fleet.set_control(self.host, control, 0)

    def _change_link(self, setting: str, original: str) -> None:
        host = self.fleet.network.hosts[self.host]
        with self.fleet.log_disruption(self.host, recovery_s=1):
            for each, duration_s in ((setting, min(self.duration_s, 2)), (original, 0)):
                self.fleet.network.wire.run_ip(f"link set h{self.host} {each}")
                if "mtu" in each:
                    host.namespace.run_ip(f"link set {HOST_INTERFACE} {each}")
                    self.fleet.network.router.run_ip(f"link set {host.router_interface} {each}")
                time.sleep(duration_s)

    def inject_reconnect(self) -> None:
        with self.fleet.log_disruption(self.host):
            self._count_command("reconnect_count")

    def inject_send_burst(self) -> None:
        self._count_command("burst")

    def inject_force_tcp(self) -> None:
        self._hold_control("forces_tcp", 1)

    def inject_raise_rate(self) -> None:
        self._hold_control("rate_multiplier", 20)

    def inject_slow_reader(self) -> None:
        self._hold_control("service_time", self.generator.choice([5, 15, 50, 250]))

    def inject_lower_mtu(self) -> None:
        self._change_link("mtu 1300", "mtu 1500")

    def inject_flap_link(self) -> None:
        self._change_link("down", "up")


class NetworkInjector(Injector):
    """Draws the host of each fault."""

    def prepare_fault(self) -> None:
        super().prepare_fault()
        self.host = self.generator.randrange(HOST_COUNT)
        self.duration_s = min(2 * self.duration_s, self.fleet.scenario.long_outage_s or 5)

    def _hold_rules(self, *rules: str) -> None:
        table = f"faults{threading.get_native_id()}"
        self.fleet.network.set_rules(table, *rules, hook="forward priority -1")
        time.sleep(self.duration_s)
        self.fleet.network.set_rules(table, hook="forward priority -1")

    def _cut_host(self, *matches: str) -> None:
        with self.fleet.log_disruption(self.host):
            self._hold_rules(*(f"{match} drop" for match in matches))

    def _impair_packets(self, *rules: str, is_block: bool = False) -> None:
        """Applies rules to one direction of the host's link, or to all links."""
        scope = self.generator.choice(["", f"iifname port{self.host}", f"oifname port{self.host}"])
        hosts = [self.host] if scope else ALL_HOSTS
        with self.fleet.log_disruption(*hosts, recovery_s=0.1):
            # Only the start of a block may delay messages.
            if not is_block:
                self._hold_rules(*(f"{scope} {rule}" for rule in rules))
        if is_block:
            self._hold_rules(*(f"{scope} {rule}" for rule in rules))

    def _draw_path(self, path_count: int) -> str:
        """Returns a match of the 4-tuples that take one of path_count equal-cost paths."""
        fields, seed = "ip saddr . ip daddr . tcp sport . tcp dport", self.generator.randrange(1 << 32)
        return f"jhash {fields} mod {path_count} seed {seed} == 0"

    def inject_partition(self) -> None:
        ports = (
            f"port{self.host}",
            f"port{(self.host + self.generator.randrange(1, HOST_COUNT)) % HOST_COUNT}",
        )
        self._cut_host(*(f"iifname {first} oifname {second}" for first, second in (ports, ports[::-1])))

    def inject_one_way(self) -> None:
        self._cut_host(f"{self.generator.choice('io')}ifname port{self.host}")

    def inject_isolate(self) -> None:
        self._cut_host(f"iifname port{self.host}", f"oifname port{self.host}")

    def inject_flush(self) -> None:
        self.fleet.log_event("flush", time_ns=read_clock())
        with self.fleet.log_disruption(*ALL_HOSTS):
            self.fleet.network.router.run_command("conntrack --flush")

    def inject_block(self) -> None:
        self._impair_packets(f"{FRAMED} drop", is_block=True)

    def inject_reset(self) -> None:
        self._impair_packets(f"{FRAMED} reject with tcp reset", is_block=True)

    def inject_block_tags(self) -> None:
        self._impair_packets(f"{TAGGED} drop", is_block=True)

    def inject_black_hole(self) -> None:
        """Drops an eighth of all 4-tuples, like a failed spine link. Only its start may delay messages."""
        with self.fleet.log_disruption(*ALL_HOSTS, is_partial=True):
            self._impair_packets(f"{self._draw_path(8)} drop", is_block=True)

    def inject_lossy_path(self) -> None:
        self._impair_packets(f"{self._draw_path(3)} numgen random mod 100 < 15 drop")

    def inject_loss(self) -> None:
        self._impair_packets(f"numgen random mod 100 < {self.generator.choice([1, 5, 30])} drop")

    def inject_corrupt(self) -> None:
        draw = self.generator.randrange
        rules = (
            f"ip protocol tcp numgen random mod 100 < 3 @ih,{16 * word},16 set {draw(1 << 16)}"
            for word in (draw(6), draw(6, 600))
        )
        self._impair_packets(*rules)

    def inject_corrupt_header(self) -> None:
        window = self.generator.randrange(0x8000, 0x9000)
        self._impair_packets(f"{FRAMED} numgen random mod 100 < 3 tcp window set {window}")


class CredentialInjector(Injector):
    def inject_rotate_root(self) -> None:
        assert self.fleet.credentials
        self.fleet.credentials.rotate_root()


class BalancerInjector(Injector):
    """A removed backend owns the virtual address until that address's conntrack entries are deleted."""

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(fleet, "balancer", HOST_COUNT)
        # By host and suffix.
        self._start_times: dict[tuple[int, int], int] = {}
        self._set_backends(list(BACKEND_HOSTS))

    def _set_backends(self, hosts: list[int]) -> set[tuple[int, int]]:
        backends = {(host, self.fleet.nodes[host].suffix) for host in hosts}
        self._start_times = dict.fromkeys(backends, read_clock()) | self._start_times
        entries = ", ".join(
            f"{index} : 10.88.{host}.{suffix}" for index, (host, suffix) in enumerate(backends)
        )
        rule = f"ip daddr {VIRTUAL_ADDRESS} dnat to numgen random mod {len(backends)} map {{ {entries} }}"
        self.fleet.network.set_rules("balancer", rule, hook=DESTINATION_NAT_HOOK)
        return backends

    def _end_backends(self, remaining: set[tuple[int, int]], end: int) -> None:
        for host, suffix in self._start_times.keys() - remaining:
            self.fleet.log_event(
                "backend", host=host, suffix=suffix, start=self._start_times.pop((host, suffix)), end=end
            )

    def inject_move_backends(self) -> None:
        with self.fleet.log_disruption(self.host, ends_sessions=True):
            backends = self._set_backends(
                self.generator.sample(BACKEND_HOSTS, self.generator.choice([1, 1, 2]))
            )
            if self.generator.random() < 0.7:
                addresses = [f"10.88.{host}.{suffix}" for host, suffix in backends]
                if delete_translations(self.fleet.network, VIRTUAL_ADDRESS, addresses) > 1:
                    self.fleet.log_event("fault", time_ns=read_clock(), description="repeated deletion")
                self._end_backends(backends, read_clock())

    def finish(self) -> None:
        self._set_backends(list(BACKEND_HOSTS))
        self._end_backends(set(), 1 << 63)


def inject_faults(fleet: Fleet) -> None:
    """Returns after the scenario's duration, once every fault is repaired."""
    scenario, hosts = fleet.scenario, range(HOST_COUNT)
    balancer = BalancerInjector(fleet) if scenario.has_balancer else None
    gap_s = scenario.fault_gap_s
    schedules: list[tuple[Injector, tuple[str, ...], float]] = [
        *((ProcessInjector(fleet, "process", host), scenario.process_faults, gap_s) for host in hosts),
        *((HostInjector(fleet, "host", host), scenario.host_faults, gap_s / 2) for host in hosts),
        *(
            (DaemonInjector(fleet, "daemon", host), scenario.daemon_faults, 1.5 * gap_s)
            for host in fleet.daemons
        ),
        *(
            (NetworkInjector(fleet, "network", index), scenario.network_faults, gap_s / 5)
            for index in range(NETWORK_THREAD_COUNT)
        ),
        (CredentialInjector(fleet, "credentials", 0), ("rotate_root",) if fleet.credentials else (), 0.1),
        *([(balancer, ("move_backends",), gap_s / 3)] if balancer else []),
    ]
    time.sleep(3)
    deadline = time.monotonic() + scenario.duration_s
    with ThreadPoolExecutor(len(schedules)) as executor:
        futures = [
            executor.submit(injector.run_faults, kinds, mean_gap_s, deadline)
            for injector, kinds, mean_gap_s in schedules
        ]
    for future in futures:
        future.result()
    time.sleep(max(0, deadline - time.monotonic()))
    if balancer:
        balancer.finish()

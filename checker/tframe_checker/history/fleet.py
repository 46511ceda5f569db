"""The hosts, daemons and processes of a history run, and its log of events."""

import dataclasses
import mmap
import os
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import orjson

from ..daemon import DPDK_CONFIG, Daemon, move_address_to_tap
from ..lab import Lab
from ..network import DESTINATION_NAT_HOOK, HOST_INTERFACE, PORT, SOURCE_NAT_HOOK
from .credentials import RotatingCredentials
from .proxy import Proxy
from .scenario import HOST_COUNT, PROFILES, Scenario

# The bytes of `Control` in history/src/node/mod.rs.
CONTROLS = (
    "is_sending",
    "suffix",
    "rate_multiplier",
    "service_time",
    "reconnect_count",
    "forces_tcp",
    "burst",
)
SUFFIXES = (2, 3)
DEFAULT_LEASE_MS = 300
MASQUERADED_HOST, FORWARDED_HOST = 3, 4
# The node's own drain ends after 25 s.
EXIT_TIMEOUT_S = 45


def read_clock() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


class Node:
    def __init__(self, fleet: "Fleet", index: int, host: int, suffix: int) -> None:
        self.fleet, self.index, self.host, self.suffix = fleet, index, host, suffix
        self._pause_ns = 0
        interface, engine_count = PROFILES[(host + fleet.scenario.rotation) % HOST_COUNT]
        if fleet.scenario.streams_per_second:
            interface = "grpc" if fleet.scenario.has_proxies else "endpoint"
        config_path = fleet.directory / f"{index}.toml"
        config_path.write_text(fleet.lab.cluster.tls_settings + self._create_config(interface, engine_count))
        options = dataclasses.asdict(fleet.scenario) | {
            "directory": str(fleet.directory),
            "config": str(config_path),
            "index": index,
            "host": host,
            "address": f"10.88.{host}.{suffix}:{0 if host == fleet.scenario.anonymous_host else PORT}",
            "interface": interface,
            "seed": fleet.lab.cluster.seed,
            "has_slow_readers": fleet.scenario.has_slow_readers,
        }
        fleet.log_event(
            "start",
            time_ns=read_clock(),
            host=host,
            suffix=suffix,
            is_endpoint=interface == "endpoint",
            is_attached=host in fleet.daemons,
            has_default_name=host == fleet.scenario.anonymous_host,
        )
        command = [str(fleet.program), "node", orjson.dumps(options).decode()]
        self.child = fleet.lab.start_program(fleet.network.hosts[host].namespace, command, f"{index}.log")

    def _create_config(self, interface: str, engine_count: int) -> str:
        scenario, daemon = self.fleet.scenario, self.fleet.daemons.get(self.host)
        settings: dict[str, object] = {"spin_us": 0}
        if scenario.long_outage_s:
            # Overlapping outages last longer than the default.
            settings["silence_timeout_s"] = 120
        if scenario.lease_ms:
            settings["lease_ms"] = scenario.lease_ms
        if daemon:
            settings["daemon"] = str(daemon.socket_path)
        elif interface == "endpoint" and scenario.alternates_threads:
            cores = sorted(os.sched_getaffinity(0))
            settings["cores"] = [cores[self.host % len(cores)]]
        elif interface == "endpoint":
            settings |= {"max_engines": 4} if scenario.scales_engines else {"engines": engine_count}
        else:
            settings["engines"] = engine_count
        if self.host != scenario.anonymous_host:
            settings["name"] = f"n{self.host}"
            if scenario.has_fencing_tokens:
                settings["fencing_token"] = self.index + 1
        if self.host == FORWARDED_HOST:
            settings["advertised_address"] = f"10.89.{self.host}.{self.suffix}:{PORT}"
        if self.host == scenario.tcp_only_host:
            settings["tcp_only"] = True
        return "".join(f"{key} = {orjson.dumps(value).decode()}\n" for key, value in settings.items())

    def wait_for_bind(self) -> None:
        """Waits until the process has its start time, which orders it before later ones."""
        path = self.fleet.directory / f"{self.index}.counters"
        self.fleet.lab.cluster.wait_until(path.exists, 60, f"bind of process {self.index}")

    def pause(self) -> None:
        self._pause_ns = read_clock()
        self.child.send_signal(signal.SIGSTOP)

    def resume(self) -> None:
        self.child.send_signal(signal.SIGCONT)
        self._end_pause()

    def _end_pause(self) -> None:
        if self._pause_ns:
            self.fleet.log_event("pause", process=self.index, start=self._pause_ns, end=read_clock())
        self._pause_ns = 0

    def kill(self) -> None:
        self.fleet.log_event("end", process=self.index, time_ns=read_clock())
        self.child.kill()
        self._check_exit(-signal.SIGKILL)
        self._end_pause()

    def drain(self) -> None:
        self.wait_for_bind()
        self.fleet.log_event("drain", process=self.index, time_ns=read_clock())
        self.child.terminate()
        self._check_exit(0)
        self.fleet.log_event("end", process=self.index, time_ns=read_clock())

    def _check_exit(self, expected_status: int) -> None:
        status = self.child.wait(EXIT_TIMEOUT_S)
        self.fleet.log_event("exit", process=self.index, time_ns=read_clock())
        log = (self.fleet.directory / f"{self.index}.log").read_text()
        assert status == expected_status and "panicked" not in log, (
            f"process {self.index} exited with {status}: {log[-2000:]}"
        )


class Fleet:
    """Host N has the addresses 10.88.N.2 and 10.88.N.3, so that its process can move."""

    def __init__(self, lab: Lab, program: Path, scenario: Scenario) -> None:
        self.lab, self.program, self.scenario = lab, program, scenario
        self.directory = lab.output_directory
        self._lock = threading.RLock()
        self._events = lab.resources.enter_context((self.directory / "events.jsonl").open("wb", buffering=0))
        with (self.directory / "control").open("w+b") as file:
            file.truncate(len(CONTROLS) * HOST_COUNT)
            self._controls = mmap.mmap(file.fileno(), 0)
        self.log_event(
            "expectations",
            forbids_fallback=scenario.forbids_fallback,
            forbids_unknown=scenario.forbids_unknown,
            is_overloaded=scenario.is_overloaded,
            lease_ms=scenario.lease_ms or DEFAULT_LEASE_MS,
        )
        self.credentials = RotatingCredentials(self.directory) if scenario.rotates_credentials else None
        if self.credentials:
            lab.cluster.tls_settings = self.credentials.settings
        self.network = lab.create_network(HOST_COUNT)
        self._configure_addresses()
        self.daemons = {host: self._start_daemon(host) for host in scenario.daemon_hosts}
        if scenario.has_proxies:
            self.daemons = {host: self._start_proxy(host) for host in range(HOST_COUNT)}
        self._process_count = 0
        # The latest process of each host.
        self.nodes: dict[int, Node] = {}
        for host in range(HOST_COUNT):
            self.start_node(host, SUFFIXES[0])
            self.set_control(host, "is_sending", 1)

    def _configure_addresses(self) -> None:
        for host in self.network.hosts:
            host.namespace.run_ip(f"address add 10.88.{host.index}.{SUFFIXES[1]}/24 dev {HOST_INTERFACE}")
        forwardings = [
            (f"10.88.{FORWARDED_HOST}.{each}", f"10.89.{FORWARDED_HOST}.{each}") for each in SUFFIXES
        ]
        self.network.set_rules(
            "source_nat",
            f"iifname port{MASQUERADED_HOST} masquerade random",
            *(f"ip saddr {private} snat to {public} random" for private, public in forwardings),
            hook=SOURCE_NAT_HOOK,
        )
        self.network.set_rules(
            "destination_nat",
            *(f"ip daddr {public} tcp dport {PORT} dnat to {private}" for private, public in forwardings),
            hook=DESTINATION_NAT_HOOK,
        )

    def _start_daemon(self, host: int) -> Daemon:
        config = f"engines = {1 + host % 2}"
        if host in self.scenario.dpdk_hosts:
            move_address_to_tap(self.network.hosts[host])
            config = DPDK_CONFIG
        return Daemon(self.lab, self.network.hosts[host], f"spin_us = 0\n{config}")

    def _start_proxy(self, host: int) -> Proxy:
        addresses = {
            each: f"10.{88 + (each == FORWARDED_HOST)}.{each}.2:{PORT}" for each in range(HOST_COUNT)
        }
        config = f'{self.lab.cluster.tls_settings}spin_us = 0\nname = "n{host}"\n'
        if host == FORWARDED_HOST:
            config += f'advertised_address = "{addresses[host]}"\n'
        targets = [address for each, address in addresses.items() if each not in (host, MASQUERADED_HOST)]
        return Proxy(self.lab, self.network.hosts[host], config, targets)

    def start_node(self, host: int, suffix: int) -> None:
        with self._lock:
            self.nodes[host] = Node(self, self._process_count, host, suffix)
            self._process_count += 1
        self.set_control(host, "suffix", suffix)

    def set_control(self, host: int, name: str, value: int) -> None:
        self._controls[host * len(CONTROLS) + CONTROLS.index(name)] = value

    def log_event(self, event: str, **fields: object) -> None:
        self._events.write(orjson.dumps({"event": event, **fields}) + b"\n")

    @contextmanager
    def log_disruption(
        self,
        *hosts: int,
        ends_sessions: bool = False,
        is_partial: bool = False,
        recovery_s: float = 0,
    ) -> Iterator[None]:
        """Excuses delays at hosts during the block, and for recovery_s after it."""
        start = read_clock()
        yield
        end, mask = read_clock() + int(recovery_s * 1e9), sum(1 << host for host in hosts)
        effects = {"ends_sessions": ends_sessions, "is_partial": is_partial}
        self.log_event("disruption", start=start, end=end, hosts=mask, **effects)

    def stop(self) -> None:
        """Ends the load, and kills the processes once no message is likely to be open."""
        for host in self.nodes:
            self.set_control(host, "is_sending", 0)
        time.sleep(5.5)
        for node in self.nodes.values():
            node.kill()
        for daemon in self.daemons.values():
            daemon.kill()

    def run_program(self, subcommand: str) -> str:
        result = subprocess.run(
            [self.program, subcommand, self.directory], capture_output=True, text=True, check=False
        )
        assert result.returncode == 0, result.stderr
        return result.stdout

    def sum_counters(self) -> dict[str, Any]:
        counters: Counter[str] = Counter()
        for path in self.directory.glob("*.counters"):
            # A kill can leave the file empty.
            counters.update(orjson.loads(path.read_bytes() or b"{}"))
        return dict(counters)

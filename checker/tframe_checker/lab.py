"""The resources of one test, and the steps that several tests share."""

import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from .cluster import Cluster
from .load import Destination, LengthDistribution, Load, by_address, by_name
from .middlebox import Filter, Middlebox
from .namespace import Namespace
from .network import FRAMED, Host, Network
from .payload import draw_short_length
from .process import PipeProcess
from .record import CONFIRMED_FRAMED, CONFIRMED_REPLY, CONFIRMED_TCP, Outcome


@dataclass
class Pair:
    """The client dials the server, and the server answers to the client's name."""

    client: PipeProcess
    server: PipeProcess
    to_server: Destination
    to_client: Destination

    @property
    def directions(self) -> list[tuple[PipeProcess, Destination]]:
        return [(self.client, self.to_server), (self.server, self.to_client)]


@dataclass
class Lab:
    cluster: Cluster
    resources: ExitStack
    is_full: bool
    captures_router: bool
    # Measured values, printed at the end of the run.
    figures: dict[str, object] = field(default_factory=dict)

    def create_network(self, host_count: int = 2) -> Network:
        """Creates hosts around a strict firewall."""
        network = Network(host_count)
        self.resources.callback(network.close)
        network.enable_firewall()
        if self.captures_router:
            self.start_capture(network.router, "router", "-i", "any", "-s", "160")
        return network

    def start_capture(
        self, namespace: Namespace, name: str, *options: str
    ) -> tuple[subprocess.Popen[bytes], Path]:
        """Starts dumpcap, and returns it with the path of its file once it captures."""
        path = self.output_directory / f"{name}.pcapng"
        capture = self.start_program(
            namespace, ["dumpcap", "-q", "-B", "64", *options, "-w", str(path)], f"{name}.log"
        )
        self.cluster.wait_until(lambda: path.exists() and path.stat().st_size, 20, "capture file")
        return capture, path

    def insert_middlebox(self, network: Network, host: Host, *filters: Filter) -> None:
        middlebox = Middlebox(network, host, filters)
        self.resources.callback(middlebox.close)
        self.cluster.wait_until(lambda: middlebox.is_started.value, 20, "start of the middlebox")

    def start_program(
        self, namespace: Namespace, command: list[str], log_name: str
    ) -> subprocess.Popen[bytes]:
        """Starts a program that is killed at the end of the test."""
        with namespace.enter(), (self.output_directory / log_name).open("wb") as log:
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.resources.callback(child.wait)
        self.resources.callback(child.kill)
        return child

    @property
    def output_directory(self) -> Path:
        return self.cluster.output_directory

    def start_pair(self, network: Network, config: str = "") -> Pair:
        client, server = self.cluster.start_processes(network.hosts[:2], config)
        return Pair(client, server, by_address(server), by_name(client))

    def connect_pair(self, pair: Pair, expected: Outcome = CONFIRMED_FRAMED) -> None:
        """Sends one message each way, client first. The outcome of a call names no path."""
        for sender, destination in pair.directions:
            outcome = self.cluster.send_and_wait(sender, destination)
            assert outcome in (expected, CONFIRMED_REPLY), (
                f"first message from {sender.name}: {outcome}, expected {expected}"
            )

    def start_traffic(
        self,
        pair: Pair,
        messages_per_second: float = 500,
        draw_length: LengthDistribution = draw_short_length,
    ) -> list[Load]:
        return [
            self.cluster.add_load(Load(sender, [destination], messages_per_second, draw_length))
            for sender, destination in pair.directions
        ]

    def wait_for_path(self, pair: Pair, expected: Outcome, timeout_s: float) -> float:
        """Sends until a message in each direction has the expected outcome. Returns the seconds taken."""
        start = time.monotonic()

        def has_path() -> bool:
            return all(self.cluster.send_and_wait(*direction) == expected for direction in pair.directions)

        self.cluster.wait_until(has_path, timeout_s, f"outcome {expected}")
        return time.monotonic() - start

    def select_path(self, network: Network, path: str) -> Outcome:
        """Blocks framing if path is `fallback`. Returns the outcome of a successful send."""
        if path == "framed":
            return CONFIRMED_FRAMED
        network.set_rules("block", f"{FRAMED} counter name hits drop")
        return CONFIRMED_TCP

    def check_all_framed(self) -> None:
        """Ends the run and checks that every message was confirmed on a framed flow."""
        self.cluster.check_promises()
        assert set(self.cluster.record.outcome_counts) == {CONFIRMED_FRAMED}, self.cluster.summarize()

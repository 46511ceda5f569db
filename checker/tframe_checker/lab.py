"""The resources of one test, and the steps that several tests share."""

import signal
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from .cluster import Cluster
from .load import Destination, LengthDistribution, Load, by_address, by_name
from .middlebox import Filter, Middlebox
from .namespace import Namespace
from .network import FRAMED, HOST_INTERFACE, PORT, Host, Network
from .payload import draw_short_length
from .process import PipeProcess
from .record import CONFIRMED_FRAMED, CONFIRMED_REPLY, CONFIRMED_TCP, Outcome

DISCARD_PORT = 9
CAPTURE_END_MARKER = b"end of the capture"
HAPROXY_CONFIG = """
global
    maxconn 100
    nbthread 1
listen tframe
    mode tcp
    bind {address}:{port}
    timeout connect 1s
    timeout client 60s
    timeout server 60s
    server backend {backend}:{port} check inter 200ms
"""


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
    is_benchmark: bool
    has_benchmark_marker: bool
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

    @contextmanager
    def capture_tcp(self, host: Host) -> Iterator[Path]:
        """Captures the TCP packets of host during the block. The file is complete afterwards."""
        capture_filter = f"tcp or udp dst port {DISCARD_PORT}"
        capture, path = self.start_capture(
            host.namespace, f"host{host.index}", "-i", HOST_INTERFACE, "-f", capture_filter
        )
        yield path
        # At SIGINT, dumpcap discards the packets that it has not read yet.
        with host.namespace.enter(), socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(CAPTURE_END_MARKER, (host.gateway, DISCARD_PORT))
        self.cluster.wait_until(lambda: CAPTURE_END_MARKER in path.read_bytes(), 20, "end of the capture")
        capture.send_signal(signal.SIGINT)
        capture.wait(10)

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

    def wait_for_confirmation(
        self, sender: PipeProcess, destination: Destination, timeout_s: float = 5
    ) -> float:
        """Sends a message every 10 ms until one is confirmed. Returns the seconds taken."""
        start, record = time.monotonic(), self.cluster.record
        load = self.cluster.add_load(Load(sender, [destination], 100, timeouts_ms=(1000,), credit=1))

        def list_confirmation_times() -> list[float]:
            return [record.outcome_times[i] for i in load.indices if record.outcomes[i].event == "confirmed"]

        self.cluster.wait_until(
            list_confirmation_times, timeout_s, f"confirmation from {sender.incarnation} to {destination.to}"
        )
        load.stop()
        return min(list_confirmation_times()) - start

    def check_delivery(self, sender: PipeProcess, destination: Destination, receiver: PipeProcess) -> None:
        """Sends one message, which must be confirmed and delivered by receiver."""
        index = self.cluster.send(sender, destination, 100)
        self.cluster.wait_for_outcome(index)
        self.cluster.check_confirmed([index])
        incarnation = self.cluster.wait_for_receiver(index)
        assert incarnation is receiver.incarnation, self.cluster.record.describe_message(index)

    def check_undelivered(self, indices: Sequence[int]) -> None:
        """Ends the run and checks that none of these messages was delivered."""
        self.cluster.check_promises(allow_failures=True)
        record = self.cluster.record
        delivered = [index for index in indices if record.receivers[index]]
        assert indices, "no message was sent"
        assert not delivered, (
            f"{len(delivered)} of {len(indices)} delivered: {record.describe_message(delivered[0])}"
        )

    def run_transient_clients(self, host: Host, server: PipeProcess, client_count: int) -> None:
        """Makes client_count new peers, one at a time, send a message to server and exit cleanly."""
        first = len(self.cluster.processes)
        clients = [
            self.cluster.spawn_process(f"transient{number}", host, port=PORT + 10 * number)
            for number in range(first, first + client_count)
        ]
        self.cluster.wait_for_ready(*clients)
        for client in clients:
            self.wait_for_confirmation(client, by_address(server))
            self.cluster.wait_for_drain(client)
            assert self.cluster.terminate_process(client) == 0

    def start_haproxy(self, namespace: Namespace, address: str, backend: Host) -> None:
        """Starts HAProxy on address, with health checks."""
        path = self.output_directory / "haproxy.cfg"
        path.write_text(HAPROXY_CONFIG.format(address=address, backend=backend.address, port=PORT))
        self.start_program(namespace, ["haproxy", "-db", "-f", str(path)], "haproxy.log")
        self.cluster.wait_until(lambda: namespace.can_connect(address, PORT), 10, "HAProxy listener")

    def check_target(self, name: str, value: float, limit: float) -> None:
        """Reports a figure that depends on free cores. Only `checker/run benchmark` enforces its limit."""
        assert self.has_benchmark_marker, f"no suite enforces {name}; mark the test `benchmark`"
        self.figures[name] = value
        assert value < limit or not self.is_benchmark, f"{name} is {value:.3f}; the target is under {limit}"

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

"""`tframe daemon` processes, their faults, and a client that follows no rules."""

import mmap
import os
import signal
import socket
import struct
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

import orjson

from .faults import DURATIONS_S, FaultSchedule
from .lab import Lab
from .network import HOST_INTERFACE, PORT, Host, Network
from .payload import parse_index
from .process import PipeProcess
from .record import Incarnation, Record

WITHOUT_CAPABILITIES = ("setpriv", "--bounding-set=-all", "--inh-caps=-all", "--no-new-privs")
DAEMON_FAULTS = ("kill daemon", "pause daemon")
INTERFACE_VERSION = 8
PENDING_ANSWER = b"\2"
DPDK_CONFIG = f"""device = "dpdk"
[dpdk]
port = "net_af_packet0,iface={HOST_INTERFACE},framecnt=4096"
eal_arguments = ["--no-pci", "--no-huge", "-m", "128"]"""


def move_address_to_tap(host: Host) -> None:
    """Prepares host for DPDK_CONFIG."""
    host.set_offloads("gro off")
    host.namespace.set_sysctl(f"net.ipv4.conf.{HOST_INTERFACE}.rp_filter", 1)
    host.namespace.run_ip(
        f"address flush dev {HOST_INTERFACE}",
        f"link set {HOST_INTERFACE} arp off",
        "tuntap add tf0 mode tap",
        f"address add {host.address}/24 dev tf0",
        "link set tf0 up",
        f"route replace default via {host.gateway}",
    )


class Daemon:
    def __init__(self, lab: Lab, host: Host, config: str = "", options: str = "", wrapper: str = "") -> None:
        self.lab, self.host, self._options, self._wrapper = lab, host, options, wrapper
        self.directory = Path(lab.resources.enter_context(tempfile.TemporaryDirectory()))
        self.directory.chmod(0o755)
        self.socket_path = self.directory / "daemon.sock"
        (self.directory / "daemon.toml").write_text(config)
        self.start_count = 0
        self.start()

    def get_subcommand(self) -> str:
        return f"daemon --socket {self.socket_path}"

    def start(self) -> None:
        self.start_count += 1
        self.is_running = True
        command = f"{self._wrapper} {self.lab.cluster.binary} {self.get_subcommand()}"
        command += f" --config {self.directory}/daemon.toml {self._options}"
        self.log_path = self.lab.output_directory / f"daemon{self.host.index}-{self.start_count}.log"
        self.child = self.lab.start_program(self.host.namespace, command.split(), self.log_path.name)

    def kill(self) -> None:
        self.check_log()
        self.is_running = False
        self.child.kill()
        self.child.wait()

    def drain(self, timeout_s: float = 10) -> None:
        self.check_log()
        self.is_running = False
        self.child.terminate()
        assert self.child.wait(timeout_s) == 0

    def stop(self) -> None:
        self.is_running = False
        self.child.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        self.child.send_signal(signal.SIGCONT)
        self.is_running = True

    def check_log(self) -> None:
        log = self.log_path.read_text()
        assert self.child.poll() is None, log
        assert "rejected" not in log, log

    def spawn_client(
        self, name: str, port: int = PORT, config: str = "", host: Host | None = None
    ) -> PipeProcess:
        config = f'{config}\ndaemon = "{self.socket_path}"'
        return self.lab.cluster.spawn_process(
            name, host or self.host, port=port, config=config, wrapper=WITHOUT_CAPABILITIES
        )

    def start_client(
        self, name: str, port: int = PORT, config: str = "", host: Host | None = None
    ) -> PipeProcess:
        client = self.spawn_client(name, port, config, host)
        self.lab.cluster.wait_for_ready(client)
        return client

    def run_tframe(self, arguments: str) -> str:
        return self.host.namespace.run_command(
            f"{self.lab.cluster.binary} {arguments} --daemon {self.socket_path}"
        )

    def get_status(self) -> dict[str, Any]:
        return dict(orjson.loads(self.run_tframe("stat --json")))

    def get_descriptor_count(self) -> int:
        return len(os.listdir(f"/proc/{self.child.pid}/fd"))

    def get_resident_bytes(self) -> int:
        return int(Path(f"/proc/{self.child.pid}/statm").read_text().split()[1]) * mmap.PAGESIZE


class ReattachingRecord(Record):
    """A process has a new incarnation after each restart of its daemon."""

    def __init__(self) -> None:
        super().__init__()
        self.identifiers: defaultdict[Incarnation, set[str]] = defaultdict(set)
        # By receiver and sender: the incarnation and the index of the latest delivery.
        self._latest: dict[tuple[Incarnation, Incarnation], tuple[str, int]] = {}

    def add_delivery(
        self, receiver: Incarnation, name: str, identifier: str, data: str, delivery_time: float, now: float
    ) -> None:
        index = parse_index(data)
        if index is not None and index < len(self):
            sender = self.senders[index]
            latest_identifier, latest_index = self._latest.get((receiver, sender), (identifier, index))
            # Of two incarnations of a process, the earlier has sent the lower indices.
            if identifier != latest_identifier and index < latest_index:
                self.add_violation("start order", self.describe_message(index))
            self._latest[receiver, sender] = identifier, index
            if self._owners.setdefault(identifier, sender) is sender:
                self.identifiers[sender].add(identifier)
                sender.identifier = identifier
        super().add_delivery(receiver, name, identifier, data, delivery_time, now)


class DaemonFaultSchedule(FaultSchedule):
    """Each host has a daemon and one client for each of applications."""

    def __init__(
        self,
        lab: Lab,
        network: Network,
        messages_per_second: float,
        daemon_config: str,
        applications: list[str],
    ) -> None:
        self.record = lab.cluster.record = ReattachingRecord()
        self.daemons = [Daemon(lab, host, daemon_config) for host in network.hosts]
        self._applications = applications
        self._client_counts = [0] * len(network.hosts)
        super().__init__(lab.cluster, network, messages_per_second, hosts=network.hosts * len(applications))

    def check_promises_and_liveness(self) -> None:
        super().check_promises_and_liveness()
        for daemon in self.daemons:
            daemon.check_log()
        for process in self.cluster.processes:
            incarnation_count = len(self.record.identifiers[process.incarnation])
            assert incarnation_count <= self.daemons[process.host.index].start_count

    def _spawn_node(self, name: str, host: Host) -> PipeProcess:
        if "-" not in name:
            name = f"{name}-{self._client_counts[host.index]}"
            self._client_counts[host.index] += 1
        index = int(name.split("-")[1])
        return self.daemons[host.index].spawn_client(name, PORT + index, self._applications[index])

    def _inject_fault(self, kind: str) -> None:
        if kind not in DAEMON_FAULTS:
            super()._inject_fault(kind)
        elif (daemon := self._generator.choice(self.daemons)).is_running:
            inject, repair = (
                (daemon.kill, daemon.start) if kind == "kill daemon" else (daemon.stop, daemon.resume)
            )
            inject()
            self.fault_counts[kind] += 1
            self._schedule_repair(self._generator.choice(DURATIONS_S), repair)


def encode_version(version: int, release: bytes) -> bytes:
    return struct.pack("<II", version, len(release)) + release


class RawClient:
    """Speaks the daemon's interface without the library."""

    # The layout of a queue.
    READ_POSITION_OFFSET, BUFFER_OFFSET = 128, 384

    def __init__(self, daemon: Daemon, sockets: list[socket.socket]) -> None:
        self.control = daemon.lab.resources.enter_context(
            socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        )
        self.control.settimeout(10)
        self.control.connect(str(daemon.socket_path))
        self.control.recv(100)
        self.control.send(encode_version(INTERFACE_VERSION, b"raw"))
        # An attach request with silence_timeout_s = 30. Every other setting is absent, false or empty.
        request = bytes(6) + struct.pack("<Q", 30) + bytes(14)
        socket.send_fds(self.control, [request], [each.fileno() for each in sockets])
        self.answer = PENDING_ANSWER
        while self.answer == PENDING_ANSWER:
            self.answer, self.descriptors, _, _ = socket.recv_fds(self.control, 1 << 14, 4)
        self.queues = [mmap.mmap(descriptor, 0) for descriptor in self.descriptors]
        for descriptor in self.descriptors:
            daemon.lab.resources.callback(os.close, descriptor)
        self._position = 0

    def fill_commands(self, command: bytes) -> int:
        """Fills the command queue with copies of command, and returns their number."""
        queue, record = self.queues[0], b"\xff" * 4 + command
        buffer_bytes = 1 << len(queue).bit_length() - 1
        entry = struct.pack("<Q", len(record)) + record + bytes(-len(record) % 8)
        (read_position,) = struct.unpack_from("Q", queue, self.READ_POSITION_OFFSET)
        count = (read_position + buffer_bytes - self._position) // len(entry)
        for _ in range(count):
            offset = self.BUFFER_OFFSET + self._position % buffer_bytes
            queue[offset : offset + len(entry)] = entry
            self._position += len(entry)
        queue[:8] = struct.pack("Q", self._position)
        self.wake_daemon()
        return int(count)

    def wake_daemon(self) -> None:
        self.control.send(b"\0")


def encode_send(host: Host, port: int, length: int) -> bytes:
    """Returns the command for a one-way message with a distant deadline."""
    return (
        bytes(4)
        + socket.inet_aton(host.address)
        + struct.pack("<HQQ?", port, 0, 1 << 62, False)
        + bytes(length)
    )

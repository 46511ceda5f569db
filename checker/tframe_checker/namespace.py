"""Anonymous network namespaces, which vanish with their last descriptor and process."""

import ctypes
import json
import os
import shlex
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNET = 0x40000000
THREAD_NAMESPACE = "/proc/thread-self/ns/net"
LIBC = ctypes.CDLL(None, use_errno=True)


def check_result(result: int, call: str) -> None:
    if result != 0:
        errno = ctypes.get_errno()
        raise OSError(errno, f"{call}: {os.strerror(errno)}; start the tests with checker/run")


@contextmanager
def restore_namespace() -> Iterator[None]:
    original = os.open(THREAD_NAMESPACE, os.O_RDONLY)
    try:
        yield
    finally:
        check_result(LIBC.setns(original, CLONE_NEWNET), "setns")
        os.close(original)


class Namespace:
    """A new network namespace with IPv6 autoconfiguration and reverse path filtering off."""

    def __init__(self) -> None:
        with restore_namespace():
            check_result(LIBC.unshare(CLONE_NEWNET), "unshare")
            self.descriptor = os.open(THREAD_NAMESPACE, os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        self.set_sysctl("net.ipv6.conf.default.disable_ipv6", 1)
        for scope in ("all", "default"):
            self.set_sysctl(f"net.ipv4.conf.{scope}.rp_filter", 0)

    @contextmanager
    def enter(self) -> Iterator[None]:
        """Places the sockets and processes that the calling thread creates in this namespace."""
        with restore_namespace():
            check_result(LIBC.setns(self.descriptor, CLONE_NEWNET), "setns")
            yield

    def run_command(self, command: str, standard_input: str = "", statuses: tuple[int, ...] = (0,)) -> str:
        """Runs command without a shell and returns its standard output."""
        with self.enter():
            result = subprocess.run(
                shlex.split(command), input=standard_input, capture_output=True, text=True, check=False
            )
        if result.returncode not in statuses:
            raise RuntimeError(f"{command!r} exited with {result.returncode}: {result.stderr}{result.stdout}")
        return result.stdout

    def run_ip(self, *commands: str) -> None:
        self.run_command("ip -batch -", "\n".join(commands) + "\n")

    def run_nft(self, ruleset: str) -> None:
        self.run_command("nft -f -", ruleset + "\n")

    def set_rules(self, table: str, *rules: str, hook: str, objects: str = "", is_nat: bool = False) -> None:
        """Atomically replaces an nftables table. Rules may count packets with `counter name hits`."""
        chain_type = "nat" if is_nat or "nat" in hook else "filter"
        body = "\n".join(rules)
        self.run_nft(f"""table ip {table}
            delete table ip {table}
            table ip {table} {{
                counter hits {{ }}
                {objects}
                chain rules {{ type {chain_type} hook {hook};
                    {body}
                }}
            }}""")

    def get_hit_count(self, table: str) -> int:
        listing = json.loads(self.run_command(f"nft --json list counter ip {table} hits"))
        return int(listing["nftables"][-1]["counter"]["packets"])

    def can_connect(self, address: str, port: int, timeout_s: float = 0.3) -> bool:
        """Returns whether the kernel completes a new TCP connection from this namespace."""
        with self.enter(), socket.socket() as probe:
            probe.settimeout(timeout_s)
            return probe.connect_ex((address, port)) == 0

    def fetch_page(self, port: int, path: str) -> str:
        """Returns the whole HTTP response of a server on loopback."""
        with self.enter(), socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(f"GET {path} HTTP/1.0\r\n\r\n".encode())
            return b"".join(iter(lambda: connection.recv(1 << 16), b"")).decode()

    def set_receive_cores(self, interface: str, cores: list[int]) -> None:
        """Moves the processing of the interface's received packets from their sender's core to cores."""
        mask = sum(1 << core for core in cores).to_bytes(4 * (max(cores) // 32 + 1)).hex(",", 4)
        script = f"mount -t sysfs sysfs /sys && echo {mask} >/sys/class/net/{interface}/queues/rx-0/rps_cpus"
        self.run_command(f"unshare --mount sh -c '{script}'")

    def set_sysctl(self, name: str, value: int) -> None:
        with self.enter():
            Path("/proc/sys", *name.split(".")).write_text(str(value))

    def close(self) -> None:
        os.close(self.descriptor)

"""Anonymous network namespaces, which vanish with their last descriptor and process."""

import ctypes
import os
import shlex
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
    """A new network namespace with IPv6 autoconfiguration off."""

    def __init__(self) -> None:
        with restore_namespace():
            check_result(LIBC.unshare(CLONE_NEWNET), "unshare")
            self.descriptor = os.open(THREAD_NAMESPACE, os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        self.set_sysctl("net.ipv6.conf.default.disable_ipv6", 1)

    @contextmanager
    def enter(self) -> Iterator[None]:
        """Places the sockets and processes that the calling thread creates in this namespace."""
        with restore_namespace():
            check_result(LIBC.setns(self.descriptor, CLONE_NEWNET), "setns")
            yield

    def run_command(self, command: str, standard_input: str = "") -> str:
        """Runs command without a shell and returns its standard output."""
        with self.enter():
            result = subprocess.run(
                shlex.split(command), input=standard_input, capture_output=True, text=True, check=False
            )
        if result.returncode != 0:
            raise RuntimeError(f"{command!r} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def run_ip(self, *commands: str) -> None:
        self.run_command("ip -batch -", "\n".join(commands) + "\n")

    def run_nft(self, ruleset: str) -> None:
        self.run_command("nft -f -", ruleset + "\n")

    def set_sysctl(self, name: str, value: int) -> None:
        with self.enter():
            Path("/proc/sys", *name.split(".")).write_text(str(value))

    def close(self) -> None:
        os.close(self.descriptor)

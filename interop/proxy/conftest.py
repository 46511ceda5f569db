"""Starts proxies and servers on loopback. `interop/run` gives them a private network namespace."""

import faulthandler
import itertools
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass

import grpc
import pytest
from grpcio_service import Service, Stub, services

TFRAME = os.environ["TFRAME"]
INTEROP = os.environ["TFRAME_INTEROP"]
# Only a failing test waits this long.
TIMEOUT_SECONDS = 45
PORTS = itertools.count(7200)


def allocate_address() -> str:
    return f"127.0.0.1:{next(PORTS)}"


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "the condition did not become true"
        time.sleep(0.01)


@dataclass
class Proxy:
    process: subprocess.Popen[str]
    address: str
    metrics_address: str
    listen: str

    def read_metrics(self) -> dict[str, float]:
        with urllib.request.urlopen(f"http://{self.metrics_address}/metrics") as response:
            samples = [
                line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line[0] != "#"
            ]
        return {name: float(value) for name, value in samples}

    def wait_until_idle(self) -> None:
        prefixes = ("tframe_proxy_open_rpcs", "tframe_proxy_streams")
        wait_until(
            lambda: not any(value for name, value in self.read_metrics().items() if name.startswith(prefixes))
        )


class Testbed:
    """Everything that it starts ends with the test."""

    __test__ = False

    def __init__(self, stack: ExitStack) -> None:
        self.stack = stack

    def start_process(self, *arguments: str) -> subprocess.Popen[str]:
        process = self.stack.enter_context(subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True))
        self.stack.callback(process.kill)
        return process

    def start_proxy(self, *options: str, address: str = "127.0.0.1:0") -> Proxy:
        process = self.start_process(
            TFRAME, "proxy", "--bind", address, "--metrics-address", "127.0.0.1:0", *options
        )
        ready = json.loads(read_line(process))
        return Proxy(process, ready["address"], ready["metrics_address"], ready.get("listen", ""))

    def start_client_proxy(self, *targets: str, listen: str = "127.0.0.1:0") -> Proxy:
        return self.start_proxy("--listen", listen, "--to", ",".join(targets))

    def start_proxies(self, backend: str) -> tuple[Proxy, Proxy]:
        server_proxy = self.start_proxy("--backend", backend)
        return self.start_client_proxy(server_proxy.address), server_proxy

    def start_rust_process(self, address: str, *options: str) -> subprocess.Popen[str]:
        process = self.start_process(INTEROP, address, *options, "serve")
        read_line(process)
        return process

    def start_rust_server(self, *options: str) -> str:
        address = allocate_address()
        self.start_rust_process(address, *options)
        return address

    def start_grpcio_server(self, address: str) -> tuple[Service, grpc.Server]:
        service, server = Service(), grpc.server(ThreadPoolExecutor(8))
        services.add_TestServiceServicer_to_server(service, server)
        server.add_insecure_port(address)
        server.start()
        self.stack.callback(server.stop, None)
        return service, server

    def open_channel(self, address: str) -> grpc.Channel:
        return self.stack.enter_context(grpc.insecure_channel(address))

    def create_stub(self, proxy: Proxy) -> Stub:
        return services.TestServiceStub(self.open_channel(proxy.listen))


def read_line(process: subprocess.Popen[str]) -> str:
    assert process.stdout
    line: str = process.stdout.readline()
    assert line, f"{process.args!r} has exited"
    return line


@pytest.fixture
def testbed() -> Iterator[Testbed]:
    # A blocked RPC would otherwise block the run for good.
    faulthandler.dump_traceback_later(4 * TIMEOUT_SECONDS, exit=True, file=2)
    with ExitStack() as stack:
        yield Testbed(stack)
    faulthandler.cancel_dump_traceback_later()

"""How `tframe proxy` chooses among the targets of --to."""

import json
import signal
from pathlib import Path

from conftest import TFRAME, TIMEOUT_SECONDS, Proxy, Testbed, allocate_address, read_line, wait_until
from grpcio_service import Duplex, messages, services


def count_incoming_rpcs(proxy: Proxy, code: str) -> float:
    return proxy.read_metrics()[f'tframe_proxy_rpcs_total{{direction="incoming",code="{code}"}}']


def test_rpcs_pass_a_proxy_whose_backend_is_absent(testbed: Testbed) -> None:
    healthy = testbed.start_proxy("--backend", testbed.start_rust_server("--http2", "1"))
    broken = testbed.start_proxy("--backend", allocate_address())
    for is_streaming in (False, True):
        refusal_count = count_incoming_rpcs(broken, "Unavailable")
        stub = testbed.create_stub(testbed.start_client_proxy(healthy.address, broken.address))
        while count_incoming_rpcs(broken, "Unavailable") == refusal_count:
            if is_streaming:
                duplex = Duplex(stub)
                duplex.check_exchange()
                duplex.check_end()
            else:
                stub.EmptyCall(messages.Empty())


def test_idempotent_rpc_is_hedged_past_a_paused_backend(testbed: Testbed) -> None:
    backends = [allocate_address(), allocate_address()]
    servers = [testbed.start_rust_process(backend, "--http2", "1") for backend in backends]
    paused, healthy = (testbed.start_proxy("--backend", backend) for backend in backends)
    servers[0].send_signal(signal.SIGSTOP)
    targets, method = f"{paused.address},{healthy.address}", "grpc.testing.TestService/EmptyCall"
    proxy = testbed.start_proxy("--listen", "127.0.0.1:0", "--to", targets, "--idempotent", method)
    stub = testbed.create_stub(proxy)
    while count_incoming_rpcs(paused, "Cancelled") == 0:
        stub.EmptyCall(messages.Empty(), timeout=TIMEOUT_SECONDS)
    paused.wait_until_idle()


def test_targets_follow_their_name(testbed: Testbed, tmp_path: Path) -> None:
    backend = testbed.start_rust_server("--http2", "1")
    port = allocate_address().split(":")[1]
    first, second = (
        testbed.start_proxy("--backend", backend, address=f"127.0.0.{host}:{port}") for host in (2, 3)
    )
    hosts_file = tmp_path / "hosts"
    hosts_file.write_text("127.0.0.2 replicas.test\n")
    process = testbed.start_process(
        *("unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', str(hosts_file)),
        *(TFRAME, "proxy", "--bind", "127.0.0.1:0", "--listen", "127.0.0.1:0"),
        *("--to", f"replicas.test:{port}", "--resolve-interval-ms", "10"),
    )
    channel = testbed.open_channel(json.loads(read_line(process))["listen"])
    stub = services.TestServiceStub(channel)
    duplex = Duplex(stub)
    duplex.check_exchange()
    # In place, because a lookup must never find an empty file.
    with hosts_file.open("r+") as file:
        file.write("127.0.0.3")
    wait_until(lambda: stub.EmptyCall(messages.Empty()) and count_incoming_rpcs(second, "Ok"))
    duplex.check_exchange()
    duplex.check_end()
    first.wait_until_idle()

"""What `tframe proxy` refuses, and how it drains and fails."""

import socket
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import grpc
import pytest
from conftest import TFRAME, TIMEOUT_SECONDS, Proxy, Testbed, allocate_address, wait_until
from grpcio_service import Duplex, get_failure, messages, services
from tframe_checker.certificates import Authority

UNAVAILABLE = grpc.StatusCode.UNAVAILABLE
SUPERSEDED_EXIT_STATUS = 77


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        ("", "--listen"),
        ("--listen 127.0.0.1:0", "--to"),
        ("--to 127.0.0.1:1 --backend 127.0.0.1:1", "--listen"),
        ("--backend localhost", "IP:PORT or unix:PATH"),
        ("--listen 0.0.0.0:0 --to 127.0.0.1:1", "--allow-remote-clients"),
        ("--listen [::]:0 --to 127.0.0.1:1", "--allow-remote-clients"),
        ("--listen 127.0.0.1:0 --to 127.0.0.1", "cannot resolve"),
        ("--listen 127.0.0.1:0 --to 127.0.0.1:1 --idempotent kv.Store/*", "package.Service/Method"),
        ("--listen 127.0.0.1:0 --to 127.0.0.1:1 --resolve-interval-ms 0", "--resolve-interval-ms"),
    ],
)
def test_invalid_options_are_refused(options: str, expected_text: str) -> None:
    command = [TFRAME, "proxy", "--bind", "127.0.0.1:0", *options.split()]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode != 0
    assert expected_text in result.stderr


def test_backend_is_opened_to_other_hosts_only_on_purpose(testbed: Testbed, tmp_path: Path) -> None:
    subprocess.run(["ip", "address", "replace", "192.0.2.1/32", "dev", "lo"], check=True)
    credentials = Authority(tmp_path / "root").issue_certificate("proxy", "spiffe://example.org/proxy")
    for config, options, is_allowed in [
        ("", [], False),
        (credentials + 'tls.mode = "permissive"', [], False),
        (credentials, [], True),
        ('allowed_subnets = ["192.0.2.0/24"]', [], True),
        ("", ["--allow-remote-peers"], True),
    ]:
        path = tmp_path / "proxy.toml"
        path.write_text(config)
        options = [*options, "--backend", allocate_address(), "--config", str(path)]
        if is_allowed:
            testbed.start_proxy(*options, address="192.0.2.1:0")
        else:
            command = [TFRAME, "proxy", "--bind", "192.0.2.1:0", *options]
            result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
            assert (result.returncode, "--allow-remote-peers" in result.stderr) == (1, True)


def test_listener_replaces_only_a_stale_socket(testbed: Testbed, tmp_path: Path) -> None:
    (tmp_path / "file").write_text("kept")
    with socket.socket(socket.AF_UNIX) as stale_socket:
        stale_socket.bind(f"{tmp_path}/socket")
    proxy = testbed.start_client_proxy("127.0.0.1:1", listen=f"unix:{tmp_path}/socket")
    for name in ("file", "socket"):
        options = ["--bind", "127.0.0.1:0", "--listen", f"unix:{tmp_path}/{name}", "--to", "127.0.0.1:1"]
        assert testbed.start_process(TFRAME, "proxy", *options).wait(TIMEOUT_SECONDS) == 1
    assert (tmp_path / "file").read_text() == "kept"
    proxy.process.terminate()
    assert proxy.process.wait(TIMEOUT_SECONDS) == 0
    assert not (tmp_path / "socket").exists()


def test_authority_selects_nothing_and_identity_comes_from_the_proxy(testbed: Testbed) -> None:
    backend, other_address = allocate_address(), allocate_address()
    service, _ = testbed.start_grpcio_server(backend)
    other_service, _ = testbed.start_grpcio_server(other_address)
    target = testbed.start_proxy("--backend", backend).address
    name = "client\r\nx-injected: 1"
    proxy = testbed.start_proxy("--listen", "127.0.0.1:0", "--to", target, "--name", name)
    forged_names = ["tframe-peer-address", "tframe-other", "x-forwarded-for", "x-forwarded-client-cert"]
    metadata = [
        *((key, "forged") for key in forged_names),
        ("tframe-peer-name-bin", b"forged"),
        ("kept", "1"),
    ]
    with grpc.insecure_channel(proxy.listen, [("grpc.default_authority", other_address)]) as channel:
        services.TestServiceStub(channel).EmptyCall(messages.Empty(), metadata=metadata)
    assert other_service.request_metadata == []
    assert sorted(field for field in service.request_metadata if field[0] != "user-agent") == [
        ("kept", "1"),
        ("tframe-peer-address", proxy.address),
        ("tframe-peer-name-bin", name.encode()),
    ]


def test_backend_sees_only_a_principal_that_a_certificate_proves(testbed: Testbed, tmp_path: Path) -> None:
    authority, backend = Authority(tmp_path / "root"), allocate_address()
    service, _ = testbed.start_grpcio_server(backend)

    def write_config(stem: str, settings: str = "") -> tuple[str, str]:
        path = tmp_path / f"{stem}.toml"
        path.write_text(authority.issue_certificate(stem, f"spiffe://example.org/{stem}") + settings)
        return "--config", str(path)

    def list_principals(target: Proxy, *options: str) -> list[str | bytes]:
        proxy = testbed.start_proxy("--listen", "127.0.0.1:0", "--to", target.address, *options)
        testbed.create_stub(proxy).EmptyCall(messages.Empty(), metadata=[("tframe-peer-principal", "forged")])
        return [value for key, value in service.request_metadata if key == "tframe-peer-principal"]

    strict = testbed.start_proxy("--backend", backend, *write_config("strict"))
    permissive = testbed.start_proxy(
        "--backend", backend, *write_config("permissive", 'tls.mode = "permissive"')
    )
    assert list_principals(strict, *write_config("client")) == ["spiffe://example.org/client"]
    assert list_principals(permissive) == []
    code, text = get_failure(lambda: list_principals(strict))
    assert (code, "unauthenticated" in text) == (UNAVAILABLE, True)


def test_request_that_is_not_grpc_does_not_reach_the_backend(testbed: Testbed) -> None:
    client_proxy, server_proxy = testbed.start_proxies(allocate_address())
    command = [
        "curl",
        "--silent",
        "--http2-prior-knowledge",
        "--write-out",
        "%{http_code}",
        client_proxy.listen,
    ]
    for options in ([], ["--data", "{}"], ["--data", "", "--header", "content-type: application/grpc-web"]):
        assert subprocess.run([*command, *options], capture_output=True, text=True).stdout == "415"
    assert (
        client_proxy.read_metrics()['tframe_proxy_rpcs_total{direction="outgoing",code="InvalidArgument"}']
        == 3
    )
    assert not any(value for name, value in server_proxy.read_metrics().items() if "_proxy_" in name)


def test_cancellation_and_long_metadata_end_only_their_rpc(testbed: Testbed) -> None:
    backend = allocate_address()
    service, _ = testbed.start_grpcio_server(backend)
    proxy, server_proxy = testbed.start_proxies(backend)
    stub = testbed.create_stub(proxy)
    cancelled, other = Duplex(stub), Duplex(stub)
    cancelled.check_exchange()
    cancelled.responses.cancel()
    cancelled.requests.put(None)
    service.ended_rpcs.get(timeout=TIMEOUT_SECONDS)
    code, text = get_failure(lambda: stub.EmptyCall(messages.Empty(), metadata=[("key", "x" * 70_000)]))
    assert (code, "metadata exceeds" in text) == (grpc.StatusCode.RESOURCE_EXHAUSTED, True)
    other.check_exchange()
    other.check_end()
    server_proxy.wait_until_idle()
    assert server_proxy.read_metrics()['tframe_proxy_rpcs_total{direction="incoming",code="Ok"}'] == 1


def test_backend_that_is_absent_or_restarts_is_unavailable_meanwhile(testbed: Testbed) -> None:
    backend = allocate_address()
    stub = testbed.create_stub(testbed.start_proxies(backend)[0])
    for _ in range(2):
        code, text = get_failure(lambda: stub.EmptyCall(messages.Empty()))
        assert (code, "backend" in text) == (UNAVAILABLE, True)
        server = testbed.start_rust_process(backend, "--http2", "1")
        duplex = Duplex(stub)
        duplex.check_exchange()
        server.kill()
        server.wait()
        assert duplex.get_final_status()[0] == UNAVAILABLE


@pytest.mark.parametrize("victim_index", [0, 1], ids=["client_side", "server_side"])
def test_killed_proxy_ends_idle_streams_at_both_programs(testbed: Testbed, victim_index: int) -> None:
    backend = allocate_address()
    service, _ = testbed.start_grpcio_server(backend)
    proxies = testbed.start_proxies(backend)
    duplex = Duplex(testbed.create_stub(proxies[0]))
    duplex.check_exchange()
    proxies[victim_index].process.kill()
    assert duplex.get_final_status()[0] == UNAVAILABLE
    service.ended_rpcs.get(timeout=TIMEOUT_SECONDS)
    proxies[1 - victim_index].wait_until_idle()


def is_healthy(proxy: Proxy) -> bool:
    try:
        urllib.request.urlopen(f"http://{proxy.metrics_address}/health").close()
    except urllib.error.HTTPError:
        return False
    return True


@pytest.mark.parametrize("victim_index", [0, 1], ids=["client_side", "server_side"])
def test_drain_completes_an_open_stream(testbed: Testbed, victim_index: int) -> None:
    proxies = testbed.start_proxies(testbed.start_rust_server("--http2", "1"))
    duplex = Duplex(testbed.create_stub(proxies[0]))
    duplex.check_exchange()
    victim = proxies[victim_index]
    assert is_healthy(victim)
    victim.process.terminate()
    wait_until(lambda: not is_healthy(victim))
    duplex.check_exchange(3_000_000, 3_000_000)
    duplex.check_end()
    assert victim.process.wait(TIMEOUT_SECONDS) == 0


def test_drain_ends_at_its_timeout(testbed: Testbed) -> None:
    server_proxy = testbed.start_proxy(
        "--backend", testbed.start_rust_server("--http2", "1"), "--drain-ms", "50"
    )
    duplex = Duplex(testbed.create_stub(testbed.start_client_proxy(server_proxy.address)))
    duplex.check_exchange()
    server_proxy.process.terminate()
    assert server_proxy.process.wait(TIMEOUT_SECONDS) == 0
    assert duplex.get_final_status()[0] == UNAVAILABLE


def test_rpcs_avoid_targets_that_are_absent_or_drain(testbed: Testbed) -> None:
    backend = testbed.start_rust_server("--http2", "1")
    first, second = (testbed.start_proxy("--backend", backend) for _ in range(2))
    stub = testbed.create_stub(testbed.start_client_proxy(first.address, allocate_address(), second.address))
    for _ in range(30):
        stub.EmptyCall(messages.Empty())
    counts = [
        proxy.read_metrics()['tframe_proxy_rpcs_total{direction="incoming",code="Ok"}']
        for proxy in (first, second)
    ]
    assert min(counts) > 0
    first.process.terminate()
    while first.process.poll() is None:
        stub.EmptyCall(messages.Empty())
    for _ in range(30):
        stub.EmptyCall(messages.Empty())


def test_superseded_proxy_exits_with_the_librarys_status(testbed: Testbed, tmp_path: Path) -> None:
    target = testbed.start_rust_server()
    proxies = []
    for token in (2, 1):
        config = tmp_path / f"{token}.toml"
        config.write_text(f'name = "client"\nfencing_token = {token}')
        proxies.append(
            testbed.start_proxy("--listen", "127.0.0.1:0", "--to", target, "--config", str(config))
        )
    successor, predecessor = proxies
    testbed.create_stub(successor).EmptyCall(messages.Empty())
    assert testbed.create_stub(predecessor).EmptyCall.future(messages.Empty()).code() == UNAVAILABLE
    assert predecessor.process.wait(TIMEOUT_SECONDS) == SUPERSEDED_EXIT_STATUS

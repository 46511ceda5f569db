"""When the proxy opens a backend's stream, and how it ends the streams on both sides."""

import signal
import socket
import subprocess
from pathlib import Path

import grpc
import http2_peer as http2
import pytest
from conftest import TIMEOUT_SECONDS, Proxy, Testbed, wait_until
from grpcio_service import messages
from http2_peer import METHOD, Frame, create_headers, create_request, create_reset, encode_message


class Chain:
    """A grpcio client, two proxies, and a backend that the test operates."""

    def __init__(self, testbed: Testbed) -> None:
        self.testbed, self.backend = testbed, http2.Server(testbed)
        self.client_proxy, self.server_proxy = testbed.start_proxies(self.backend.address)
        self.channel = testbed.open_channel(self.client_proxy.listen)

    def start_rpc(self, payload: bytes, timeout: float | None = None) -> grpc.Future:
        return self.channel.unary_unary(METHOD).future(payload, timeout=timeout)

    def connect_client(self) -> http2.Connection:
        return http2.connect_client(self.testbed, self.client_proxy.listen)

    def wait_for_open_rpcs(self, count: int) -> None:
        name = 'tframe_proxy_open_rpcs{direction="incoming"}'
        wait_until(lambda: self.server_proxy.read_metrics()[name] == count)

    def check_next_rpc(self, connection: http2.Connection) -> None:
        """The backend must get no other request before this one."""
        call = self.start_rpc(b"next")
        connection.send_response(connection.expect_request(b"next"), b"response")
        assert call.result(TIMEOUT_SECONDS) == b"response"


@pytest.fixture
def chain(testbed: Testbed) -> Chain:
    return Chain(testbed)


@pytest.mark.parametrize("timeout", [0.5, None], ids=["expired", "cancelled"])
def test_rpc_that_ends_while_it_waits_for_a_stream_is_never_sent(chain: Chain, timeout: float | None) -> None:
    first_call = chain.start_rpc(b"first")
    connection = chain.backend.accept_connection({http2.MAX_CONCURRENT_STREAMS: 1})
    stream_id = connection.expect_request(b"first")
    stale_call = chain.start_rpc(b"stale", timeout)
    if timeout:
        assert stale_call.code() == grpc.StatusCode.DEADLINE_EXCEEDED
    else:
        chain.wait_for_open_rpcs(2)
        stale_call.cancel()
    chain.wait_for_open_rpcs(1)
    connection.send_response(stream_id, b"")
    first_call.result(TIMEOUT_SECONDS)
    chain.check_next_rpc(connection)


def test_new_rpcs_wait_while_the_backend_is_silent(chain: Chain) -> None:
    first_call = chain.start_rpc(b"first")
    connection = chain.backend.accept_connection()
    connection.send_response(connection.expect_request(b"first"), b"")
    first_call.result(TIMEOUT_SECONDS)
    connection.is_silent = True
    unanswered_call = chain.start_rpc(b"unanswered")
    wait_until(lambda: connection.has_unanswered_settings)
    withheld_call = chain.start_rpc(b"withheld")
    chain.wait_for_open_rpcs(2)
    withheld_call.cancel()
    chain.wait_for_open_rpcs(1)
    connection.is_silent = False
    connection.send_frames(Frame(http2.SETTINGS, http2.ACK, 0))
    connection.send_response(connection.expect_request(b"unanswered"), b"")
    unanswered_call.result(TIMEOUT_SECONDS)
    chain.check_next_rpc(connection)


def is_stopped(proxy: Proxy) -> bool:
    tasks = Path(f"/proc/{proxy.process.pid}/task").iterdir()
    return all("T (stopped)" in (task / "status").read_text() for task in tasks)


def test_request_that_a_paused_proxy_finds_with_its_cancellation_is_not_sent(chain: Chain) -> None:
    client = chain.connect_client()
    client.send_frames(*create_request(1, b"first"))
    connection = chain.backend.accept_connection()
    connection.send_response(connection.expect_request(b"first"), b"")
    client.read_body()

    chain.client_proxy.wait_until_idle()
    chain.client_proxy.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(chain.client_proxy))
    client.send_frames(*create_request(3, b"stale"), create_reset(3, http2.CANCEL))
    chain.client_proxy.process.send_signal(signal.SIGCONT)
    client.send_frames(*create_request(5, b"next"))
    connection.send_response(connection.expect_request(b"next"), b"")
    chain.server_proxy.wait_until_idle()
    assert (
        chain.server_proxy.read_metrics()['tframe_proxy_rpcs_total{direction="incoming",code="Cancelled"}']
        == 0
    )


@pytest.mark.parametrize("has_head", [False, True], ids=["before_head", "after_head"])
@pytest.mark.parametrize("fault", ["cancellation", "killed_proxy"])
def test_blocked_upload_ends_at_once_with_an_error(chain: Chain, fault: str, has_head: bool) -> None:
    # The messages exceed all windows between the client and the backend.
    call = chain.channel.stream_stream(METHOD)(iter([bytes(1 << 20)] * 20))
    connection = chain.backend.accept_connection({http2.INITIAL_WINDOW_SIZE: 1000})
    stream_id = connection.read_frame().stream_id
    assert connection.read_frame().frame_type == http2.DATA
    if has_head:
        data = Frame(http2.DATA, 0, stream_id, encode_message(b"started"))
        connection.send_frames(*create_headers(stream_id, http2.RESPONSE_HEAD), data)
        assert next(call) == b"started"
    if fault == "cancellation":
        call.cancel()
    else:
        chain.client_proxy.process.kill()
    # tonic would take CANCEL for the regular end of the request.
    assert connection.read_body()[1] == create_reset(stream_id, http2.INTERNAL_ERROR)
    chain.server_proxy.wait_until_idle()


def test_cancellation_of_a_complete_request_stays_a_cancellation(chain: Chain) -> None:
    call = chain.start_rpc(b"request")
    connection = chain.backend.accept_connection()
    stream_id = connection.expect_request(b"request")
    call.cancel()
    assert connection.read_frame() == create_reset(stream_id, http2.CANCEL)


def test_upload_outlasts_a_complete_response(chain: Chain) -> None:
    client = chain.connect_client()
    client.send_frames(*create_headers(1, http2.REQUEST_HEAD))
    connection = chain.backend.accept_connection()
    connection.send_response(connection.read_frame().stream_id, b"early")
    assert client.read_body()[0] == encode_message(b"early")
    client.send_frames(Frame(http2.DATA, http2.END_STREAM, 1, encode_message(b"late")))
    connection.expect_request(b"late")


def test_status_in_a_head_is_final_only_if_nothing_follows(chain: Chain) -> None:
    call = chain.channel.unary_stream(METHOD)(b"")
    connection = chain.backend.accept_connection()
    stream_id = connection.expect_request(b"")
    connection.send_frames(
        *create_headers(stream_id, http2.RESPONSE_HEAD | {"grpc-status": "0"}),
        Frame(http2.DATA, 0, stream_id, encode_message(b"row")),
        *create_headers(stream_id, {"grpc-status": "10"}, http2.END_STREAM),
    )
    assert next(call) == b"row"
    with pytest.raises(grpc.RpcError):
        next(call)
    assert call.code() == grpc.StatusCode.ABORTED
    call = chain.start_rpc(b"")
    stream_id = connection.expect_request(b"")
    head = create_headers(stream_id, http2.RESPONSE_HEAD | {"grpc-status": "5"})
    connection.send_frames(*head, Frame(http2.DATA, http2.END_STREAM, stream_id))
    assert call.code() == grpc.StatusCode.NOT_FOUND


def test_response_of_a_lost_backend_ends_between_two_messages(chain: Chain) -> None:
    client = chain.connect_client()
    client.send_frames(*create_request(1, b""))
    connection = chain.backend.accept_connection()
    stream_id = connection.expect_request(b"")
    data = Frame(http2.DATA, 0, stream_id, encode_message(b"whole") + encode_message(b"truncated")[:-1])
    connection.send_frames(*create_headers(stream_id, http2.RESPONSE_HEAD), data)
    assert client.read_frame().frame_type == http2.HEADERS
    connection.close()
    body, end = client.read_body()
    assert (body, end.frame_type) == (encode_message(b"whole"), http2.HEADERS)
    name = 'tframe_proxy_rpcs_total{direction="outgoing",code="Unavailable"}'
    wait_until(lambda: chain.client_proxy.read_metrics()[name] == 1)


def test_each_client_has_its_own_backend_connection(chain: Chain, testbed: Testbed) -> None:
    other_proxy = testbed.start_client_proxy(chain.server_proxy.address)
    clients = [
        chain.connect_client(),
        chain.connect_client(),
        http2.connect_client(testbed, other_proxy.listen),
    ]
    connections = []
    for client in clients:
        client.send_frames(*create_request(1, b"request"))
        connections.append(chain.backend.accept_connection())
        assert connections[-1].expect_request(b"request") == 1
    connections[0].close()
    for client, connection in zip(clients[1:], connections[1:], strict=True):
        connection.send_response(1, b"response")
        assert client.read_body()[0] == encode_message(b"response")


def test_long_status_fails_only_its_rpc(chain: Chain) -> None:
    call = chain.start_rpc(b"")
    connection = chain.backend.accept_connection()
    status = http2.RESPONSE_HEAD | {"grpc-status": "3", "grpc-message": "x" * 4_000_000}
    connection.send_frames(*create_headers(connection.expect_request(b""), status, http2.END_STREAM))
    assert (call.code(), "metadata exceeds" in call.details()) == (grpc.StatusCode.RESOURCE_EXHAUSTED, True)
    chain.check_next_rpc(connection)


def test_rpc_after_a_goaway_takes_a_new_connection(chain: Chain) -> None:
    open_call = chain.channel.unary_stream(METHOD)(b"")
    connection = chain.backend.accept_connection()
    stream_id = connection.expect_request(b"")
    connection.send_frames(
        Frame(http2.GOAWAY, 0, 0, stream_id.to_bytes(4, "big") + bytes(4)),
        *create_headers(stream_id, http2.RESPONSE_HEAD),
        Frame(http2.DATA, 0, stream_id, encode_message(b"row")),
    )
    assert next(open_call) == b"row"
    call = chain.start_rpc(b"next")
    new_connection = chain.backend.accept_connection()
    new_connection.send_response(new_connection.expect_request(b"next"), b"response")
    assert call.result(TIMEOUT_SECONDS) == b"response"


@pytest.mark.parametrize(
    "refusal",
    [create_reset(1, http2.REFUSED_STREAM), Frame(http2.GOAWAY, 0, 0, bytes(8))],
    ids=["reset", "goaway"],
)
def test_client_learns_that_the_backend_has_refused_its_stream(chain: Chain, refusal: Frame) -> None:
    client = chain.connect_client()
    client.send_frames(*create_headers(1, http2.REQUEST_HEAD))
    connection = chain.backend.accept_connection()
    connection.read_frame()
    connection.send_frames(refusal)
    assert client.read_frame() == create_reset(1, http2.REFUSED_STREAM)


def test_requests_that_the_backend_has_not_taken_are_bounded(chain: Chain) -> None:
    calls = [chain.start_rpc(bytes(200_000)) for _ in range(750)]
    chain.backend.accept_connection({http2.INITIAL_WINDOW_SIZE: 0})
    wait_until(lambda: any(call.done() for call in calls))
    assert {call.code() for call in calls if call.done()} == {grpc.StatusCode.RESOURCE_EXHAUSTED}


def test_rpcs_leave_a_target_whose_backend_ignores_syns(testbed: Testbed) -> None:
    # The kernel drops the SYNs for a full accept queue.
    backend = http2.Server(testbed, backlog=0)
    testbed.stack.enter_context(socket.create_connection(backend.socket.getsockname()))
    broken = testbed.start_proxy("--backend", backend.address)
    healthy = testbed.start_proxy("--backend", testbed.start_rust_server("--http2", "1"))
    while broken.read_metrics()['tframe_proxy_rpcs_total{direction="incoming",code="Unavailable"}'] == 0:
        stub = testbed.create_stub(testbed.start_client_proxy(broken.address, healthy.address))
        for call in [stub.EmptyCall.future(messages.Empty()) for _ in range(20)]:
            call.result(TIMEOUT_SECONDS)


def test_idempotent_request_that_arrives_slowly_is_still_repeated(testbed: Testbed) -> None:
    backend = http2.Server(testbed)
    targets = ",".join(testbed.start_proxy("--backend", backend.address).address for _ in range(2))
    proxy = testbed.start_proxy("--listen", "127.0.0.1:0", "--to", targets, "--idempotent", METHOD)
    client, message = http2.connect_client(testbed, proxy.listen), encode_message(b"request")
    # Two frames are the most that the proxy reads ahead for other methods.
    parts = [Frame(http2.DATA, 0, 1, part) for part in (message[:6], message[6:7])]
    client.send_frames(*create_headers(1, http2.REQUEST_HEAD), *parts)
    wait_until(lambda: proxy.read_metrics()['tframe_proxy_open_rpcs{direction="outgoing"}'] == 1)
    client.send_frames(Frame(http2.DATA, http2.END_STREAM, 1, message[7:]))
    for _ in range(2):
        connection = backend.accept_connection()
        connection.expect_request(b"request")
        connection.close()


def test_connection_without_a_preface_does_not_hold_the_drain(testbed: Testbed) -> None:
    target = testbed.start_rust_server()
    proxy = testbed.start_proxy("--listen", "127.0.0.1:0", "--to", target, "--drain-ms", "3600000")
    host, port = proxy.listen.split(":")
    testbed.stack.enter_context(socket.create_connection((host, int(port))))
    # The proxy accepts connections in order.
    testbed.create_stub(proxy).EmptyCall(messages.Empty())
    proxy.process.terminate()
    assert proxy.process.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.xfail(raises=subprocess.TimeoutExpired, reason="journal/bugs/proxy-keeps-silent-connections.md")
def test_connection_with_a_partial_preface_does_not_hold_the_drain(testbed: Testbed) -> None:
    target = testbed.start_rust_server()
    proxy = testbed.start_proxy("--listen", "127.0.0.1:0", "--to", target, "--drain-ms", "6000")
    host, port = proxy.listen.split(":")
    testbed.stack.enter_context(socket.create_connection((host, int(port)))).sendall(b"P")
    testbed.create_stub(proxy).EmptyCall(messages.Empty())
    proxy.process.terminate()
    assert proxy.process.wait(3) == 0


def test_kernel_watches_the_hosts_of_clients_and_of_the_backend(chain: Chain) -> None:
    call = chain.start_rpc(b"")
    chain.backend.accept_connection().expect_request(b"")

    def has_keepalive(*condition: str) -> bool:
        return b"keepalive" in subprocess.check_output(["ss", "--tcp", "--options", *condition])

    wait_until(lambda: has_keepalive("src", chain.client_proxy.listen))
    wait_until(lambda: has_keepalive("dst", chain.backend.address))
    call.cancel()


class SharedLimitError(AssertionError):
    """One client's RPC was refused for the requests of another."""


@pytest.mark.xfail(raises=SharedLimitError, reason="journal/bugs/proxy-waiting-rpcs-fail-other-clients.md")
def test_waiting_rpcs_of_one_client_fail_no_rpc_of_another(chain: Chain) -> None:
    calls = [chain.start_rpc(bytes(200_000)) for _ in range(750)]
    chain.backend.accept_connection({http2.INITIAL_WINDOW_SIZE: 0})
    wait_until(lambda: any(call.done() for call in calls))
    options = [("grpc.use_local_subchannel_pool", 1)]
    with grpc.insecure_channel(chain.client_proxy.listen, options) as channel:
        # The backend never answers, so an RPC that is not refused reaches its deadline.
        code = channel.unary_unary(METHOD).future(bytes(200_000), timeout=5).code()
    if code == grpc.StatusCode.RESOURCE_EXHAUSTED:
        raise SharedLimitError
    assert code == grpc.StatusCode.DEADLINE_EXCEEDED

"""The server and the client cases of gRPC's interoperability test description, on grpcio."""

import queue
from collections.abc import Callable, Iterator
from typing import Any, TypeAlias

import grpc
import pytest

messages, services = grpc.protos_and_services("testing.proto")

# The classes are generated at run time.
Message: TypeAlias = Any
Stub: TypeAlias = Any

INITIAL_METADATA = ("x-grpc-test-echo-initial", "test_initial_metadata_value")
TRAILING_METADATA = ("x-grpc-test-echo-trailing-bin", b"\xab\xab\xab")
REQUEST_LENGTHS = (27182, 8, 1828, 45904)
RESPONSE_LENGTHS = (31415, 9, 2653, 58979)
SPECIAL_MESSAGE = "\t\ntest with whitespace\r\nand Unicode BMP \u263a and non-BMP \U0001f608\t\n"


def create_payload(length: int) -> Message:
    return messages.Payload(body=bytes(length))


def create_output_request(request_length: int, *response_lengths: int) -> Message:
    parameters = [messages.ResponseParameters(size=length) for length in response_lengths]
    return messages.StreamingOutputCallRequest(
        payload=create_payload(request_length), response_parameters=parameters
    )


def echo_metadata(context: grpc.ServicerContext) -> None:
    metadata = list(context.invocation_metadata())
    if INITIAL_METADATA in metadata:
        context.send_initial_metadata([INITIAL_METADATA])
    if TRAILING_METADATA in metadata:
        context.set_trailing_metadata([TRAILING_METADATA])


def echo_status(request: Message, context: grpc.ServicerContext) -> None:
    if request.response_status.code:
        code = next(code for code in grpc.StatusCode if code.value[0] == request.response_status.code)
        context.abort(code, request.response_status.message)


class Service:
    """grpcio does not show whether a request was compressed, so `expect_compressed` is not checked."""

    def __init__(self) -> None:
        self.request_metadata: list[tuple[str, str | bytes]] = []
        self.ended_rpcs: queue.Queue[None] = queue.Queue()

    def EmptyCall(self, request: Message, context: grpc.ServicerContext) -> Message:
        self.request_metadata = list(context.invocation_metadata())
        return messages.Empty()

    def UnaryCall(self, request: Message, context: grpc.ServicerContext) -> Message:
        if request.response_compressed.value:
            context.set_compression(grpc.Compression.Gzip)
        echo_metadata(context)
        echo_status(request, context)
        return messages.SimpleResponse(payload=create_payload(request.response_size))

    def StreamingOutputCall(self, request: Message, context: grpc.ServicerContext) -> Iterator[Message]:
        if any(parameters.compressed.value for parameters in request.response_parameters):
            context.set_compression(grpc.Compression.Gzip)
        return self.FullDuplexCall(iter([request]), context)

    def StreamingInputCall(self, requests: Iterator[Message], context: grpc.ServicerContext) -> Message:
        size = sum(len(request.payload.body) for request in requests)
        return messages.StreamingInputCallResponse(aggregated_payload_size=size)

    def FullDuplexCall(self, requests: Iterator[Message], context: grpc.ServicerContext) -> Iterator[Message]:
        context.add_callback(lambda: self.ended_rpcs.put(None))
        echo_metadata(context)
        for request in requests:
            echo_status(request, context)
            for parameters in request.response_parameters:
                yield messages.StreamingOutputCallResponse(payload=create_payload(parameters.size))

    def UnimplementedCall(self, request: Message, context: grpc.ServicerContext) -> None:
        context.abort(grpc.StatusCode.UNIMPLEMENTED, "UnimplementedCall")


class Duplex:
    """A `FullDuplexCall` whose requests the test sends one at a time."""

    def __init__(self, stub: Stub, timeout: float | None = None) -> None:
        self.requests: queue.Queue[Message] = queue.Queue()
        self.responses = stub.FullDuplexCall(iter(self.requests.get, None), timeout=timeout)

    def check_exchange(self, request_length: int = 10, response_length: int = 10) -> None:
        self.requests.put(create_output_request(request_length, response_length))
        assert next(self.responses).payload.body == bytes(response_length)

    def check_end(self) -> None:
        self.requests.put(None)
        assert list(self.responses) == []

    def get_final_status(self) -> tuple[grpc.StatusCode, str]:
        status = get_failure(lambda: next(self.responses))
        self.requests.put(None)
        return status


def get_failure(make_call: Callable[[], object]) -> tuple[grpc.StatusCode, str]:
    with pytest.raises(grpc.RpcError) as failure:
        make_call()
    return failure.value.code(), failure.value.details()


def check_unary_calls(stub: Stub) -> None:
    """empty_unary, large_unary, client_compressed_unary and server_compressed_unary."""
    assert stub.EmptyCall(messages.Empty()) == messages.Empty()
    for compression in (grpc.Compression.NoCompression, grpc.Compression.Gzip):
        for is_response_compressed in (False, True):
            request = messages.SimpleRequest(
                response_size=314159,
                payload=create_payload(271828),
                expect_compressed={"value": compression == grpc.Compression.Gzip},
                response_compressed={"value": is_response_compressed},
            )
            assert stub.UnaryCall(request, compression=compression).payload.body == bytes(314159)


def check_streams(stub: Stub) -> None:
    """client_streaming and server_streaming, their compressed forms, ping_pong and empty_stream."""
    for compression in (grpc.Compression.NoCompression, grpc.Compression.Gzip):
        requests = (
            messages.StreamingInputCallRequest(payload=create_payload(size)) for size in REQUEST_LENGTHS
        )
        assert stub.StreamingInputCall(requests, compression=compression).aggregated_payload_size == 74922
    responses = stub.StreamingOutputCall(create_output_request(0, *RESPONSE_LENGTHS))
    assert [response.payload.body for response in responses] == [bytes(size) for size in RESPONSE_LENGTHS]
    parameters = [{"size": 31415, "compressed": {"value": True}}, {"size": 92653}]
    responses = stub.StreamingOutputCall(messages.StreamingOutputCallRequest(response_parameters=parameters))
    assert [response.payload.body for response in responses] == [bytes(31415), bytes(92653)]
    duplex = Duplex(stub)
    for lengths in zip(REQUEST_LENGTHS, RESPONSE_LENGTHS, strict=True):
        duplex.check_exchange(*lengths)
    duplex.check_end()
    Duplex(stub).check_end()


def check_metadata(stub: Stub) -> None:
    """custom_metadata."""
    metadata = [INITIAL_METADATA, TRAILING_METADATA]
    request = messages.SimpleRequest(response_size=314159, payload=create_payload(271828))
    _, unary_call = stub.UnaryCall.with_call(request, metadata=metadata)
    duplex_call = stub.FullDuplexCall(iter([create_output_request(271828, 314159)]), metadata=metadata)
    assert len(list(duplex_call)) == 1
    for call in (unary_call, duplex_call):
        assert INITIAL_METADATA in call.initial_metadata()
        assert TRAILING_METADATA in call.trailing_metadata()


def check_statuses(stub: Stub, channel: grpc.Channel) -> None:
    """status_code_and_message, special_status_message, unimplemented_method and unimplemented_service."""

    def check_echo(text: str) -> None:
        status = messages.EchoStatus(code=2, message=text)
        expected = (grpc.StatusCode.UNKNOWN, text)
        assert get_failure(lambda: stub.UnaryCall(messages.SimpleRequest(response_status=status))) == expected
        duplex = Duplex(stub)
        duplex.requests.put(messages.StreamingOutputCallRequest(response_status=status))
        assert duplex.get_final_status() == expected

    check_echo("test status message")
    check_echo(SPECIAL_MESSAGE)
    for method in (stub.UnimplementedCall, services.UnimplementedServiceStub(channel).UnimplementedCall):
        assert method.future(messages.Empty()).code() == grpc.StatusCode.UNIMPLEMENTED


def check_early_ends(stub: Stub) -> None:
    """cancel_after_begin, cancel_after_first_response and timeout_on_sleeping_server."""
    requests: queue.Queue[Message] = queue.Queue()
    call = stub.StreamingInputCall.future(iter(requests.get, None))
    call.cancel()
    assert call.code() == grpc.StatusCode.CANCELLED
    requests.put(None)
    duplex = Duplex(stub)
    duplex.check_exchange(27182, 31415)
    duplex.responses.cancel()
    assert duplex.get_final_status()[0] == grpc.StatusCode.CANCELLED
    duplex = Duplex(stub, timeout=0.001)
    duplex.requests.put(create_output_request(27182))
    code, text = duplex.get_final_status()
    assert code == grpc.StatusCode.DEADLINE_EXCEEDED, f"{code}: {text}"


def run_client_cases(channel: grpc.Channel) -> None:
    stub = services.TestServiceStub(channel)
    check_early_ends(stub)
    check_unary_calls(stub)
    check_streams(stub)
    check_metadata(stub)
    check_statuses(stub, channel)

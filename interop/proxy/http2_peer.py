"""An end of an HTTP/2 connection whose frames a test writes and reads itself, which fixes their order."""

import queue
import socket
import struct
import threading
from contextlib import suppress
from dataclasses import dataclass

from conftest import TIMEOUT_SECONDS, Testbed

DATA, HEADERS, RST_STREAM, SETTINGS, GOAWAY, WINDOW_UPDATE, CONTINUATION = 0, 1, 3, 4, 7, 8, 9
END_STREAM, ACK, END_HEADERS = 1, 1, 4
INTERNAL_ERROR, REFUSED_STREAM, CANCEL = 2, 7, 8
MAX_CONCURRENT_STREAMS, INITIAL_WINDOW_SIZE = 3, 4
MAX_FRAME_BYTES = 16384
PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
METHOD = "/test.Service/Method"
REQUEST_HEAD = {
    ":method": "POST",
    ":scheme": "http",
    ":path": METHOD,
    ":authority": "localhost",
    "content-type": "application/grpc",
}
RESPONSE_HEAD = {":status": "200", "content-type": "application/grpc"}


@dataclass
class Frame:
    frame_type: int
    flags: int
    stream_id: int
    payload: bytes = b""

    def encode(self) -> bytes:
        header = struct.pack(">IBBI", len(self.payload), self.frame_type, self.flags, self.stream_id)
        return header[1:] + self.payload


def encode_message(payload: bytes) -> bytes:
    return struct.pack(">BI", 0, len(payload)) + payload


def encode_string(text: str) -> bytes:
    """RFC 7541, section 5.2, without Huffman coding."""
    length, rest = [min(len(text), 127)], len(text) - 127
    while rest >= 0:
        length.append(rest % 128 + 128 * (rest >= 128))
        rest = rest // 128 or -1
    return bytes(length) + text.encode()


def create_headers(stream_id: int, fields: dict[str, str], flags: int = 0) -> list[Frame]:
    block = b"".join(b"\0" + encode_string(name) + encode_string(value) for name, value in fields.items())
    frames = [
        Frame(CONTINUATION, 0, stream_id, block[offset : offset + MAX_FRAME_BYTES])
        for offset in range(0, len(block), MAX_FRAME_BYTES)
    ]
    frames[0].frame_type, frames[0].flags = HEADERS, flags
    frames[-1].flags |= END_HEADERS
    return frames


def create_request(stream_id: int, payload: bytes) -> list[Frame]:
    data = Frame(DATA, END_STREAM, stream_id, encode_message(payload))
    return [*create_headers(stream_id, REQUEST_HEAD), data]


def create_reset(stream_id: int, reason: int) -> Frame:
    return Frame(RST_STREAM, 0, stream_id, reason.to_bytes(4, "big"))


class Connection:
    """A thread acknowledges SETTINGS, unless `is_silent` is set, and queues the frames of streams."""

    def __init__(
        self, testbed: Testbed, stream: socket.socket, settings: dict[int, int], is_client: bool
    ) -> None:
        self.socket, self.lock = stream, threading.Lock()
        self.frames: queue.Queue[Frame] = queue.Queue()
        self.is_silent, self.has_unanswered_settings = False, False
        testbed.stack.callback(self.close)
        stream.settimeout(None)
        stream.sendall(PREFACE if is_client else b"")
        payload = b"".join(struct.pack(">HI", *setting) for setting in settings.items())
        self.send_frames(Frame(SETTINGS, 0, 0, payload))
        threading.Thread(target=self.read_socket, args=[is_client], daemon=True).start()

    def read_socket(self, is_client: bool) -> None:
        with suppress(OSError), self.socket.makefile("rb") as file:
            file.read(0 if is_client else len(PREFACE))
            while len(header := file.read(9)) == 9:
                length, frame_type, flags, stream_id = struct.unpack(">IBBI", b"\0" + header)
                frame = Frame(frame_type, flags, stream_id, file.read(length))
                if frame_type in (DATA, HEADERS, RST_STREAM):
                    self.frames.put(frame)
                elif (frame_type, flags) == (SETTINGS, 0) and self.is_silent:
                    self.has_unanswered_settings = True
                elif (frame_type, flags) == (SETTINGS, 0):
                    self.send_frames(Frame(SETTINGS, ACK, 0))

    def send_frames(self, *frames: Frame) -> None:
        with self.lock:
            self.socket.sendall(b"".join(frame.encode() for frame in frames))

    def read_frame(self) -> Frame:
        return self.frames.get(timeout=TIMEOUT_SECONDS)

    def read_body(self) -> tuple[bytes, Frame]:
        """Returns the data up to the next frame that ends a stream, and that frame."""
        data = b""
        while True:
            frame = self.read_frame()
            data += frame.payload if frame.frame_type == DATA else b""
            if frame.flags & END_STREAM or frame.frame_type == RST_STREAM:
                return data, frame

    def expect_request(self, payload: bytes) -> int:
        """Returns the stream ID of the next request, which must be this one."""
        data, end = self.read_body()
        assert (data, end.frame_type) == (encode_message(payload), DATA)
        return end.stream_id

    def send_response(self, stream_id: int, payload: bytes) -> None:
        self.send_frames(
            *create_headers(stream_id, RESPONSE_HEAD),
            Frame(DATA, 0, stream_id, encode_message(payload)),
            *create_headers(stream_id, {"grpc-status": "0"}, END_STREAM),
        )

    def close(self) -> None:
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.socket.close()


class Server:
    def __init__(self, testbed: Testbed, backlog: int = 16) -> None:
        self.testbed = testbed
        self.socket = testbed.stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=backlog))
        self.socket.settimeout(TIMEOUT_SECONDS)
        self.address = f"127.0.0.1:{self.socket.getsockname()[1]}"

    def accept_connection(self, settings: dict[int, int] | None = None) -> Connection:
        return Connection(self.testbed, self.socket.accept()[0], settings or {}, is_client=False)


def connect_client(testbed: Testbed, address: str) -> Connection:
    host, port = address.split(":")
    return Connection(testbed, socket.create_connection((host, int(port))), {}, is_client=True)

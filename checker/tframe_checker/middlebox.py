"""A process that sits in one host's link and applies filters which the kernel lacks."""

import ctypes
import multiprocessing
import select
import socket
from collections.abc import Sequence
from multiprocessing.sharedctypes import RawValue

from .network import Host, Network
from .segment import Segment, parse_segment

ETH_P_ALL = 3
SOL_PACKET = 263
PACKET_IGNORE_OUTGOING = 23


class Filter:
    """Transforms segments. is_enabled and hit_count are shared with the test's process."""

    def __init__(self, is_enabled: bool = True) -> None:
        self.is_enabled = RawValue(ctypes.c_bool, is_enabled)
        self.hit_count = RawValue(ctypes.c_uint64, 0)

    def transform(self, segment: Segment, is_outbound: bool) -> list[Segment]:
        """Returns the segments to transmit in place of one that leaves (is_outbound) or reaches the host."""
        raise NotImplementedError

    def release_segments(self) -> list[Segment]:
        """Returns held segments that are due. Called at least every 5 ms."""
        return []


def open_link(interface: str) -> socket.socket:
    link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    link.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    link.bind((interface, ETH_P_ALL))
    return link


def forward_frames(
    host_link: socket.socket,
    router_link: socket.socket,
    host_address: bytes,
    filters: Sequence[Filter],
    is_started: ctypes.c_bool,
) -> None:
    def transmit_segments(segments: list[Segment]) -> None:
        for segment in segments:
            (host_link if segment.destination == host_address else router_link).send(segment.serialize())

    is_started.value = True
    while True:
        for link in select.select([host_link, router_link], [], [], 0.005)[0]:
            frame = link.recv(65600)
            segment = parse_segment(frame)
            if segment is None:
                (router_link if link is host_link else host_link).send(frame)
                continue
            segments = [segment]
            for stage in filters:
                segments = [
                    output for each in segments for output in stage.transform(each, link is host_link)
                ]
            transmit_segments(segments)
        for stage in filters:
            transmit_segments(stage.release_segments())


class Middlebox:
    """Replaces the kernel's forwarding on the link of host."""

    def __init__(self, network: Network, host: Host, filters: Sequence[Filter]) -> None:
        network.detach_link(host)
        self.is_started = RawValue(ctypes.c_bool, False)
        with network.wire.enter(), open_link(f"h{host.index}") as inner, open_link(f"r{host.index}") as outer:
            arguments = (inner, outer, socket.inet_aton(host.address), filters, self.is_started)
            context = multiprocessing.get_context("spawn")
            self._process = context.Process(target=forward_frames, args=arguments, daemon=True)
            self._process.start()

    def close(self) -> None:
        exit_code = self._process.exitcode
        self._process.kill()
        self._process.join()
        assert exit_code is None, f"the middlebox process exited with {exit_code}"

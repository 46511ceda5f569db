"""Ethernet frames that hold an IPv4 TCP segment."""

import struct
from dataclasses import dataclass, replace

FIN, SYN, RST, PSH, ACK = 0x01, 0x02, 0x04, 0x08, 0x10
SEQUENCE_MODULUS = 1 << 32
HEADERS = struct.Struct("!14sBBHHHBBH4s4sHHIIBBHHH")


def compute_checksum(data: bytes) -> int:
    """Returns the Internet checksum: the one's complement sum is the remainder modulo 0xffff."""
    return -int.from_bytes(data + b"\0" * (len(data) & 1)) % 0xFFFF


def subtract_sequences(later: int, earlier: int) -> int:
    return (later - earlier + (1 << 31)) % SEQUENCE_MODULUS - (1 << 31)


@dataclass(slots=True)
class Segment:
    ethernet_header: bytes
    source: bytes
    destination: bytes
    source_port: int
    destination_port: int
    sequence: int
    acknowledgment: int
    flags: int
    window: int
    options: bytes = b""
    payload: bytes = b""
    type_of_service: int = 0

    @property
    def flow(self) -> tuple[bytes, int, bytes, int]:
        return self.source, self.source_port, self.destination, self.destination_port

    @property
    def is_framed(self) -> bool:
        return not self.flags & SYN and self.window >= 0x8000

    @property
    def slot(self) -> int:
        return self.window >> 10 & 31 if self.is_framed else 0

    def reverse_direction(self) -> "Segment":
        header = self.ethernet_header
        return replace(
            self,
            ethernet_header=header[6:12] + header[:6] + header[12:],
            source=self.destination,
            destination=self.source,
            source_port=self.destination_port,
            destination_port=self.source_port,
            sequence=self.acknowledgment,
            acknowledgment=self.sequence + len(self.payload),
        )

    def serialize(self) -> bytes:
        """Returns the frame, with correct IP and TCP checksums."""
        tcp_length = 20 + len(self.options) + len(self.payload)
        addresses = self.source + self.destination
        ip_fields = struct.pack("!BBHHHBB", 0x45, self.type_of_service, 20 + tcp_length, 0, 0x4000, 64, 6)
        tcp_fields = struct.pack(
            "!HHIIBBH",
            self.source_port,
            self.destination_port,
            self.sequence % SEQUENCE_MODULUS,
            self.acknowledgment % SEQUENCE_MODULUS,
            (20 + len(self.options)) << 2,
            self.flags,
            self.window,
        )
        body = self.options + self.payload
        ip_checksum = compute_checksum(ip_fields + addresses).to_bytes(2)
        tcp_checksum = compute_checksum(addresses + struct.pack("!HH", 6, tcp_length) + tcp_fields + body)
        ip_header = ip_fields + ip_checksum + addresses
        return self.ethernet_header + ip_header + tcp_fields + struct.pack("!HH", tcp_checksum, 0) + body


def parse_segment(frame: bytes) -> Segment | None:
    """Returns None unless frame holds TCP over IPv4 without IP options."""
    if len(frame) < HEADERS.size or frame[12:15] != b"\x08\x00\x45" or frame[23] != 6:
        return None
    fields = HEADERS.unpack_from(frame)
    payload_start = 34 + (fields[15] >> 4) * 4
    return Segment(
        ethernet_header=fields[0],
        source=fields[9],
        destination=fields[10],
        source_port=fields[11],
        destination_port=fields[12],
        sequence=fields[13],
        acknowledgment=fields[14],
        flags=fields[16],
        window=fields[17],
        options=frame[HEADERS.size : payload_start],
        payload=frame[payload_start : 14 + fields[3]],
        type_of_service=fields[2],
    )


def find_option(options: bytes, kind: int) -> slice | None:
    """Returns the position of the value of a TCP option."""
    offset = 0
    while offset + 1 < len(options) and options[offset] != 0:
        length = 1 if options[offset] == 1 else max(options[offset + 1], 2)
        if options[offset] == kind:
            return slice(offset + 2, offset + length)
        offset += length
    return None

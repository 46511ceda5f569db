"""The known answers of the Rust tests follow from docs/sealing.md, with another AES-GCM and HKDF."""

import struct
from itertools import product
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

KNOWN_ANSWERS = Path(__file__).resolve().parents[2] / "crates/tframe-proto/src/wire/sealed/known_answers.txt"
EXPORTED_BYTES = bytes(range(128))
PLAINTEXT = b"tframe"
MAC_BYTES = 16


def seal_unit(key_bits: int, sender: str, unit: str, position: int) -> bytes:
    secret_index = 2 * (unit != "stream-record") + (sender == "responder")
    secret = EXPORTED_BYTES[32 * secret_index :][:32]
    for _ in range((position >> 32) + 1):
        output = HKDFExpand(SHA256(), 76, b"tframe keys").derive(secret)
        key, iv, secret = output[: key_bits // 8], output[32:44], output[44:]
    if unit == "flow-record":
        header = associated_data = struct.pack(">HB", 3 + len(PLAINTEXT) + MAC_BYTES, 0x81)
    elif unit == "stream-record":
        length = 5 + len(PLAINTEXT) + MAC_BYTES
        header = associated_data = struct.pack(">HBH", length, 0x80, length ^ 0xFFFF)
    else:
        header, associated_data = b"", struct.pack(">QQ", 7, 768)
    nonce = (int.from_bytes(iv) ^ position).to_bytes(12)
    return header + AESGCM(key).encrypt(nonce, PLAINTEXT, associated_data)


def format_known_answers() -> list[str]:
    units, positions = ("flow-record", "stream-record", "segment"), (1000, 2**32 + 1000)
    return [
        " ".join([*map(str, case), seal_unit(*case).hex()])
        for case in product((128, 256), ("initiator", "responder"), units, positions)
    ]


def test_known_answers_follow_from_the_specification() -> None:
    assert KNOWN_ANSWERS.read_text().splitlines() == format_known_answers()

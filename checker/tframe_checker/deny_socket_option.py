"""Runs a program for which one SOL_SOCKET option fails with ENOPROTOOPT, as on a kernel that lacks it.

Usage: deny_socket_option.py OPTION_NUMBER PROGRAM [ARGUMENT...]
"""

import ctypes
import errno
import os
import platform
import socket
import struct
import sys

SETSOCKOPT_NUMBERS = {"x86_64": 54, "aarch64": 208}
PR_SET_SECCOMP, SECCOMP_MODE_FILTER = 22, 2
LOAD_WORD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
SECCOMP_RET_ERRNO, SECCOMP_RET_ALLOW = 0x00050000, 0x7FFF0000
# Offsets in struct seccomp_data.
SYSTEM_CALL_OFFSET, LEVEL_OFFSET, OPTION_OFFSET = 0, 24, 32


def install_filter(option: int) -> None:
    instructions = [
        (LOAD_WORD, 0, 0, SYSTEM_CALL_OFFSET),
        (JUMP_IF_EQUAL, 0, 5, SETSOCKOPT_NUMBERS[platform.machine()]),
        (LOAD_WORD, 0, 0, LEVEL_OFFSET),
        (JUMP_IF_EQUAL, 0, 3, socket.SOL_SOCKET),
        (LOAD_WORD, 0, 0, OPTION_OFFSET),
        (JUMP_IF_EQUAL, 0, 1, option),
        (RETURN, 0, 0, SECCOMP_RET_ERRNO | errno.ENOPROTOOPT),
        (RETURN, 0, 0, SECCOMP_RET_ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_SECCOMP) failed")


if __name__ == "__main__":
    install_filter(int(sys.argv[1]))
    os.execvp(sys.argv[2], sys.argv[2:])

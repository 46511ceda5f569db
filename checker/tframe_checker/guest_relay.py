"""Runs a command in a guest with this process's standard input and output.

Usage: guest_relay.py PORT_SOCKET COMMAND...
"""

import os
import shlex
import socket
import sys
import threading


def forward_input(port: socket.socket) -> None:
    while chunk := os.read(0, 1 << 20):
        port.sendall(chunk)


def main() -> None:
    port = socket.socket(socket.AF_UNIX)
    port.connect("\0" + sys.argv[1])
    port.sendall(shlex.join(sys.argv[2:]).encode() + b"\n")
    threading.Thread(target=forward_input, args=(port,), daemon=True).start()
    while chunk := port.recv(1 << 20):
        sys.stdout.buffer.write(chunk)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    main()

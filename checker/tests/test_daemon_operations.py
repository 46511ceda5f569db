"""What an operator does to `tframe daemon`, and sees of it."""

import socket
import struct
from contextlib import suppress

from test_daemon import open_listener, start_attached_pair

from tframe_checker.daemon import RawClient
from tframe_checker.lab import Lab


def test_descriptor_that_blocks_when_closed_delays_no_other_client(lab: Lab) -> None:
    network = lab.create_network()
    host = network.hosts[0]
    daemon, pair = start_attached_pair(lab, network)
    client, sink = RawClient(daemon, [open_listener(lab, host)]), open_listener(lab, host)
    # The daemon must hold the last reference.
    daemon.stop()
    with host.namespace.enter(), socket.create_connection(sink.getsockname()) as lingering:
        lingering.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 60))
        with suppress(BlockingIOError):
            while lingering.send(bytes(1 << 16), socket.MSG_DONTWAIT):
                pass
        socket.send_fds(client.control, [b"\0"], [lingering.fileno()])
    daemon.resume()
    lab.cluster.run_for(0.1)
    lab.connect_pair(pair)
    lab.cluster.check_promises()

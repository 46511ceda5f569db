# Without capabilities, a handshake in a VRF or on a link-local address sent a RST

**Found by** a model's comparison of the manual's versions: it had come to require the capabilities there. With `drop_capabilities` in a VRF and a reconnect before each send, 688 of 711 messages used kernel TCP.

**Cause.** The silent close binds the socket to an absent interface. These sockets are bound already, and rebinding needs `CAP_NET_RAW`.

**Fix.** Such a socket is made to ignore hop limits below 255, so that it takes no further framed segment. The endpoint then sends it a RST in the peer's name, at the sequence number that `tcpi_bytes_received` gives. Closing a socket that has been reset sends nothing.

**Failed attempt.** A source route to the host itself would also keep the RST from the peer, but the development kernel refuses `IP_OPTIONS` and `IPV6_RTHDR` routes without privileges.

**Cost.** Six system calls per handshake of such a socket. If the host's firewall drops the local RST, the peer gets one as before.

**Test.** `test_handshake_on_a_link_local_address_needs_no_capability` in `checker/tests/test_host_firewall.py`, and `test_handshake_in_a_vrf_needs_no_capability` in `test_guest_routing.py`.

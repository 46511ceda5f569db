# A client connected to itself, and kept a stopped server's port

- **Found by** a model-run test of connections.
- **Symptom.** A server on a port in the ephemeral range, such as 50051, was down, and a client with the same IP address kept sending. The sends began to fail as `rejected`, and the server could not bind again.
- **Cause.** The kernel selected the server's port for a dial, and TCP connects such a socket to itself. That counted as an answer, so the client listened on the port.
- **Fix.** `Ports::connect_stream` never returns a socket whose local address is the remote one. It selects another port while it holds the first.
- **Not changed.** Like any socket with an ephemeral port, a dial to another address can still take the port of a stopped server. `net.ipv4.ip_local_reserved_ports` prevents that.
- **Test.** `dial_to_a_closed_ephemeral_port_of_the_own_address_is_refused_and_leaves_that_port_free` in `crates/tframe-io/tests/kernel/ports.rs`.

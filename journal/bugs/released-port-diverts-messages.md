# A client that released its port received the next owner's messages

**Found by** a model-run test of the daemon. An unprivileged client called `shutdown` on its listener, and root bound the port. The client's engine
still proved the address, and received and confirmed all 20 messages for root's endpoint.

**Cause.** The daemon checked the listener once, at the attach, but the client keeps a descriptor of the same socket.

**Fix.** A pass of a client's engine first checks that every adopted socket still listens on its address, unless that was checked within 20 ms.
Otherwise the client is disconnected. A new owner is silent for 300 ms after its bind.

**Alternatives.** `EPOLLHUP` is not enough: a socket on an ephemeral port can listen again on another port before the daemon polls, and the event is
then gone.

**Cost.** Two system calls per socket and 20 ms for a busy client.

**Test.** `test_client_that_releases_a_port_is_disconnected` in `checker/tests/test_daemon_isolation.py`.

# A nested call stalled a daemon's restart

Fixed, unless the backend is attached to the same daemon.

**Found by** a model-run test of the clients. An attached handler called a backend, and the daemon got SIGTERM. The drain took all its 5 s, 818 calls to the handler failed, and so did about 94 of an unrelated client.

**Cause.** The drain waited for the handler's reply, and the client kept the handler's call for the next daemon.

**Fix.** If a drain still waits for a peer's messages after 100 ms, the daemon asks the client for its kept sends, and then does so every 10 ms. The engine stays open until they have arrived, so none gets `unknown` from the exit. Those that [need a dial](bug-released-sends-fail-as-unknown.md) are fail-fast, and one that reaches no peer is kept again; otherwise a send to a client that has already detached would prolong the drain. In the same test, 16 callers got `unreachable` with delivery `no`, and nothing else failed.

**Cost.** Unrelated sends of that client leave too. They can prolong the drain, and end as `unknown` if an outage directly follows their dial.

**Open.** A backend on the same daemon has told its peers to stop sending, so the call still waits until the drain's timeout. The daemon would have to drain its clients in the order of their calls, which it does not know. Failing the call at once would also fail unrelated sends, which must wait for the next daemon.

**Test.** `handler_makes_a_call_during_the_daemons_drain` in `crates/tframe-daemon/tests/attached.rs`. `handler_calls_a_client_of_the_same_daemon_during_its_drain` is an expected failure.

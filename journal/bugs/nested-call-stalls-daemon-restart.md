# A nested call stalled a daemon's restart

**Found by** a model-run test of the clients. An attached handler called a backend, and the daemon got SIGTERM. The drain took all its 5 s, 818 calls to the handler failed, and so did about 94 of an unrelated client.

**Cause.** The drain waited for the handler's reply, and the client kept the handler's call for the next daemon.

**Fix.** If a drain still waits for a peer's messages after 100 ms, the daemon asks the client for its kept sends, and then does so every 10 ms. The engine stays open until they have arrived, so none gets `unknown` from the exit. Those that [need a dial](released-sends-fail-as-unknown.md) are fail-fast, and one that reaches no peer is kept again; otherwise a send to a client that has already detached would prolong the drain. In the same test, 16 callers got `unreachable` with delivery `no`, and nothing else failed.

**Cost.** Unrelated sends of that client leave too. They can prolong the drain. Clients that have drained stay attached until the peers of all have.

**A backend on the same daemon** had closed its engine before the call. Each engine now stays open until every client's peers have drained once, or the next daemon listens. It [admits draining callers](simultaneous-drains-wait.md), so the daemon need not know the order of the calls.

**A send that needed a dial** stayed fail-fast after its transmission, so an outage could end it as `unknown`. It now stops being fail-fast when its path ends, unless the peer has shut down.

**Test.** `handler_makes_a_call_during_the_daemons_drain` in `crates/tframe-daemon/tests/attached.rs`. Its unreachable receiver was a client of the same daemon, which is now reachable, so it is a client of an absent one. It also sends to a client of the same daemon that reads at once; [one that does not](slow-reader-stalls-daemon-drain.md) holds the drain. Also `handler_calls_a_client_of_the_same_daemon_during_its_drain`, `drained_client_attaches_to_a_successor_during_a_call_of_another` and `nested_send_outlasts_an_outage_that_follows_its_dial`.

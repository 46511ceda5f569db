# A restarted TLS server with hundreds of peers stayed unreachable

- **Found by** two model-run tests, of operations and of connections.
- **Symptom.** A server with an RSA-4096 key and 600 peers was restarted. 520 sends failed as `unreachable`, and as many 20 s later. It had 12,833 TLS flights for 80 paths, and a full accept queue. P-256 did the same with 800 peers on a quarter of a core.
- **Cause.** The responder signed in FIFO order, also for connections that had been reset. Its queue was longer than an initiator's wait of 500 ms.
- **Fix.** It reads first flights into a queue, drops those of closed connections, and answers the newest, after the packets that wait. See [the options and the cost](../handshake-storms.md).
- **Tests.** `responder_signs_for_the_newest_dial_first_and_for_no_abandoned_one` in `crates/tframe-proto/tests/connections/tls.rs`, and `storm_of_tls_handshakes_that_outlasts_the_wait_for_an_offer_does_not_collapse` in `crates/tframe-lab/src/sim/tests.rs`.

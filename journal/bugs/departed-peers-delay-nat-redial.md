# Departed peers delayed the redial of a live one

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** With 300 departed peers, a client behind NAT took over 1 s to return in 26 of 32 restarts of its server, and up to 8 s.
- **Cause.** All background dials competed at random for one turn per 10 ms.
- **Fix.** They queue in `DialLimiter`. The peer that was lost last alternates with the oldest request.
- **Rejected on paper.** A backoff in proportion to the time since the loss: it would miss the one-second recovery after a long outage even with one peer.
- **Cost.** A peer that returns after many others have departed waits up to 20 ms per departed peer. Each second turn scans the queue.
- **Tests.** `departed_peers_do_not_delay_a_redial` in `crates/tframe-proto/tests/connections/redials.rs`.

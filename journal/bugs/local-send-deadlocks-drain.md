# A send to another client of the same daemon stalled its drain

- **Found by** a model-run test of the daemon. aa69945 has it too.
- **Symptom.** A client worked for 10 to 100 ms between a poll and its sends to another client. 5 of 6 drains took all their 5 s, and about 150 sends failed per restart.
- **Cause.** The send was submitted before its client had read of the drain, and needed a dial. [Engines stayed open](nested-call-stalls-daemon-restart.md) only while a peer had open messages, so the receiver's closed. The dial then waited for the next daemon.
- **Fix.** They also stay open while a client's own messages wait for a path. None of 60 drains of that test then took over 1.5 s.
- **Cost.** A send to an absent host keeps the other clients attached too, until the next daemon listens. After one such send just before the drain, [another client's `shut_down`](idle-client-shut-down-waits-for-drain.md) took 4.2 s in 2 of 3 runs, against 0.17 s in 3 of 3 at 4bdf159.
- **Remainder.** A call at that moment [still stalls the drain if its handler calls a third client](early-local-call-stalls-drain.md).
- **Test.** `send_that_precedes_a_drain_reaches_a_client_of_the_same_daemon` in `crates/tframe-daemon/tests/attached.rs`.

# A rarely polled `Poller` never got a long message (partly open)

- **Found by** a model-run test of the library, from an earlier lead.
- **Symptom.** An embedded `Poller` that is polled every 700 or 1,000 ms never gets a message of 4 MB. With `tcp_only`, it gets no message at 700 ms. At 500 ms both work.
- **Cause, from reading.** The sender takes 400 to 500 ms of silence for a dead path and replaces it, and each new path restarts a long message from its first byte. A TCP-only handshake is abandoned after 500 ms.
- **Reproduced** with two engines in virtual time: 4 MB arrives at intervals of 20 to 500 ms, and not at 700, 1,000 or 2,000 ms. 100 bytes arrive at all of them.
- **Rejected.** Longer timeouts would break the promised fallback and recovery within one second. Resuming a long message on a new path changes the wire format.
- **Fix.** After 300 ms without a poll, the existing wait of at most 50 ms for a lease renewal also covers incoming handshakes and long messages.
- **Second cause.** A message that took the link more than those 50 ms still restarted at each poll. A stalled flow waits for a paused peer, but each engine resets one per second as a canary, and a lone flow was always that one.
- **Second fix.** Once a canary's peer has answered late, its initiator does not choose it again while a long message from before that answer is unfinished. 4 MB then arrives at 100 Mb/s and one poll per second, in virtual time.
- **Cost.** A block of that flow in that time is found by pings or a test connection, like that of any other flow.
- **Open.** A flow with fail-fast messages never waits, so 4 MB still does not arrive at 100 Mb/s: `rarely_polled_receiver_gets_a_long_fail_fast_message_on_a_slow_link` is the expected failure. By the code, a stream and a flow from an unproved address do the same.
- **Failed attempt.** We let a stalled flow with fail-fast messages wait like any other. The test still failed, so that rule is not the only cause; the rest was not traced. Waiting would also delay the failure or the recovery that these paths promise.
- **Tests.** `poller_that_sleeps_past_a_stall_connects_and_gets_a_long_message`, and in virtual time `rarely_polled_receiver_gets_a_long_message` and `rarely_polled_receiver_gets_a_long_message_on_a_slow_link`.

# A reply times out before its call's deadline (open)

- **Found by** `tframe faults`, seed 30025036, one of 15,000. It follows from giving a reply its call's deadline.
- **Symptom.** Behind a firewall that queues out-of-order segments, with loss, a reply failed as `timeout` with delivery `unknown` 184 ms before its call's deadline. The outcome is true, but no send may time out early.
- **Cause.** The server converts the deadline with a sample of the caller's clock, whose error is up to its round trip, and so up to a lease.
- **Attempts.** Allowing it in the checker and in the guarantees was undone, because it weakens a promise. Adding the sample's uncertainty was not built: the reply could then time out as much too late. Ending the reply when the caller reports the end of its call would need no estimate while the caller runs.
- **Test.** `reply_times_out_no_earlier_than_its_call` is the expected failure.

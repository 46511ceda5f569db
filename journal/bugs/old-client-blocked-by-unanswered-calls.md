# A server blocked a version 3 client after 262,144 unanswered calls

- **Found by** a model-run test of a fleet with both protocol versions.
- **Symptom.** With one long call open, every call timed out once 262,144 others had.
- **Cause.** The server's new set of answered requests is bounded, and only `ResolvedRange` closes its gaps above an open call. Version 3 does not send that frame.
- **Fix.** At the bound, the server closes the 65,536 gaps that follow the oldest 131,072. Closing the oldest was rejected: the long call is among them.
- **Cost.** A request in those gaps gets no cancellation event. It still has its deadline.
- **Test.** `unreported_timeouts_above_an_open_call_block_no_request` in `crates/tframe-proto/src/session/inbox.rs`.

# One poller's panic spreads to the others

**Found by** a model-run test of the library. A handler panicked in one of two pollers; the other panicked at its next poll, and its open call had no outcome.

**Cause.** That was deliberate: a send that had been handed to the lost engine could get no outcome, because only that engine knew its tag.

**Fix.** An engine that has siblings lists the tags of its open sends. After a sibling's panic it sends its queued receipts, closes its device and sockets, returns the outcomes that it has,
fails the other sends as `closed`, and reports `is_closed`.

**Cost.** One write to that list per send, with several engines. Not measured. A program that relied on the second panic must check `is_closed`.

**Not changed.** A poller that is dropped without a panic does not close the others, because threads that finish one after another do that.

**Test.** `panic_of_one_poller_fails_the_sends_of_the_others`.

# `serve` misses cancellations behind a backlog

**Found by** a model-run test of the library. A client dropped 300 slow calls; the four running handlers stayed until their deadline, and the next call failed after 2.9 s.

**Cause.** A cancellation passed the queued requests only if delivery was paused when it arrived. Otherwise it queued behind them. The window then filled and paused the queue,
and the handlers that would have freed the window waited for that cancellation.

**Fix.** A pause moves the queued cancellations to the outcomes. Queuing all of them there would be simpler, but a `Poller` would then often see a cancellation before its request.

**Cost.** A pause scans the queue of each peer that has cancelled a call since the last one. Not measured.

**Test.** `queued_cancellation_passes_a_later_pause`, in virtual time.

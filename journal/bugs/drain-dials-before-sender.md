# A drain that dials first leaves a message undelivered (open)

- **Found by** a model-run sweep of the outage's length, in virtual time.
- **Symptom.** A message is sent to an address during an outage, and its receiver begins to drain. If the outage ends 505 to 800 ms later, the message fails as `unreachable` with delivery `no`, or reaches the successor. So it does if the drain begins in the last 100 ms of an outage of 2 s. The outcome is true.
- **Cause** (from the code). The draining side's dial is the first to pass. That connection has not proved the address, so the sender moves the message to a subflow of its own, and reports `Drained`. The drain ends before the sender's dial.
- **Possible fix.** Withhold `Drained` while a message for the peer's former address waits for its dial or proof.
- **Test.** `drain_delivers_a_message_after_an_outage_of_any_length` is the expected failure.

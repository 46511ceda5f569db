# A drain that dials first left a message undelivered

- **Found by** a model-run sweep of the outage's length, in virtual time.
- **Symptom.** A message is sent to an address during an outage, and its receiver begins to drain. If the outage ends 505 to 800 ms later, the message fails as `unreachable` with delivery `no`, or reaches the successor. So it does if the drain begins in the last 100 ms of an outage of 2 s. The outcome is true.
- **Cause** (from the code). The draining side's dial is the first to pass. That connection has not proved the address, so the sender moves the message to a subflow of its own, and reports `Drained`. The drain ends before the sender's dial.
- **Fix.** A session counts the messages that have left it for want of a proof. It withholds `Drained` until they return, and takes them although the peer is closing.
- **The timeout.** None returns if another endpoint has the address, as behind a load balancer, or if the message is cancelled. The wait then ends after 1 s. A notice from the subflow that has those messages would state this, but with several engines it overtakes the messages, which pass through the engine that accepted them.
- **Rejected.** Answering the drain's hello with *retry*, so that the sender dials: while only the drain's dials pass, that would also keep out its replies.
- **Test.** `drain_delivers_a_message_after_an_outage_of_any_length`.

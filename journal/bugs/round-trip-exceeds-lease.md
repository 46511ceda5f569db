# A round trip above the lease delivers nothing (open)

- **Symptom.** While other traffic keeps 400 ms of queue on the path, every send fails, although its timeout is 3 s and a kernel TCP echo passes. `tcp_only` does not help.
- **Cause.** A message is delivered only while the newest echo is younger than the lease of 300 ms. An echo is a round trip old when it arrives.
- **Why no default of 300 ms can pass.** The receiver knows only that the sender ran at some time after the token left. With a round trip of 400 ms, that may be 400 ms ago, and a successor is ready 306 ms after its predecessor's end. Any rule that delivers then can deliver a predecessor's message. A longer default delays every start by as much.
- **A setting** is not built. Each sender would state its lease in its hello, and the receiver would use the smaller one. A start would have to wait for the longest lease that a predecessor may have stated, so lowering the value would take two restarts. The timeouts of challenges and stalls also derive from the lease.
- **Test.** `message_is_delivered_through_a_queue_that_exceeds_the_lease` is the expected failure.

# A requeued message goes behind all later ones (open)

- **Found by** a model-run test as a new user.
- **Symptom.** 400 workers keep 600 ms of work queued at a server. 16 requests were passed by about 390 later ones, and took 890 ms. With timeouts of 750 to 800 ms, 8 to 36 calls failed, while all others took under 700 ms.
- **Cause.** A request whose lease ends in the handle returns to the engine, and `FairQueue::push` appends it.
- **Possible fix.** Insert it before the later messages of its sender. Several requeued messages must keep their order, and the queue's scan for late messages assumes that the front is due first.
- **Test.** `requeued_message_precedes_the_later_ones_of_its_sender`, an expected failure.

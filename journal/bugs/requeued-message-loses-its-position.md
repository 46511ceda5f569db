# A requeued message goes behind all later ones

- **Found by** a model-run test as a new user.
- **Symptom.** 400 workers keep 600 ms of work queued at a server. 16 requests were passed by about 390 later ones, and took 890 ms. With timeouts of 750 to 800 ms, 8 to 36 calls failed, while all others took under 700 ms.
- **Cause.** A request whose lease ends in the handle returns to the engine, and `FairQueue::push` appends it.
- **Fix.** It goes to the front of its sender's queue, behind only the requeued messages with lower numbers. That search ends after 256, so that many requeued messages take no quadratic time.
- **Test.** `requeued_message_precedes_the_later_ones_of_its_sender`.

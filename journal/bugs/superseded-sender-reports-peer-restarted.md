# A superseded sender reported `peer_restarted` for a receiver that never restarted

- **Found by** a model-run test of names and TLS.
- **Symptom.** A named sender was cut off while its successor started. After the partition, 112 to 140 of its 200 open sends failed as `peer_restarted`, and it reported a second `connected` before `superseded`.
- **Cause.** The receiver had ended the predecessor's session, so its hello stated a new one. An initiator binds before the responder's verdict, and fails the sent messages of an ended session. *superseded* came a round trip later.
- **Fix.** A responder that has superseded the initiator says so in its hello, with feature 16, and the initiator stops without a binding. The verdict on `Bind` is unchanged, so an initiator that ignores the bit is still refused.
- **Other options** (not built). A `Reject` in place of the hello does not name the peer for the `superseded` event. Holding the failures until the verdict needs a second queue with its own timeouts and cancellations.
- **Limit.** A receiver remembers 16 superseded incarnations of a name. An older one is judged by its age, which comes with `Bind`, and so still sees a forgotten session first.
- **Test.** `sender_that_is_superseded_during_a_partition_fails_its_sent_messages_as_superseded` in `crates/tframe-proto/tests/connections/names.rs`.

# Announcements of short messages filled the receive queue

- **Found by** a model-run test of bad input, on real processes.
- **Symptom.** One mock peer announced 80,000 messages of one byte and sent none. A correct peer's sends failed as `backpressure`.
- **Cause.** Such reservations count as short messages. Only long memory had a share per peer, and ended the path of a peer that held it without sending.
- **Fix.** Beyond 32, a peer's unfinished short messages take at most a quarter of what is free, and scarce short memory ends such a path too.
- **Left.** A repeated `Finish` counts as progress, as one more byte would.
- **Test.** `unfinished_short_messages_of_many_peers_leave_room_and_end_their_paths` in `crates/tframe-proto/src/session/reassembly.rs`.

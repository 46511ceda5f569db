# A cancelled reply left its call open

- **Found by** a model-run test on real processes.
- **Symptom.** After `Receipt::cancel` on a reply, its call waited for the timeout.
- **Cause.** Cancellation failed the reply without refusing its request.
- **Fix.** The request is refused as *the reply has failed*, unless another reply follows within 20 ms.
- **Test.** `cancelled_reply_ends_its_call_unless_another_follows` in `crates/tframe-proto/src/engine/tests/cancellation.rs`, and `cancelled_reply_ends_its_call` in `crates/tframe-daemon/tests/back_ends.rs`.

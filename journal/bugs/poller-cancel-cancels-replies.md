# `Poller::cancel` also cancelled replies

- **Found by** a model-run test of the delivery paths, on real processes.
- **Symptom.** Cancelling a call with tag 0 also cancelled a reply with the default options, whose caller then waited until its timeout. `Receipt::cancel` on a reply left the call open in the same way.
- **Cause.** A cancellation compared only the tag, and a cancelled reply sent no refusal, because another might follow.
- **Fix.** `Poller::cancel` skips replies on both back ends. `Receipt::cancel` uses `Engine::cancel_submission`, after which the call fails as `reply_failed` unless another reply follows within 20 ms, as after an oversized reply.
- **Cost.** A reply that replaces a cancelled one must follow within 20 ms.
- **Tests.** `cancel_spares_a_reply_with_the_same_tag` and `cancelled_reply_ends_its_call_unless_another_follows` in `crates/tframe-proto/src/engine/tests/cancellation.rs`. `crates/tframe-daemon/tests/back_ends.rs` checks both on every back end.

# On a slow link, a limit on packets needs a third flow to cause a fallback (open)

- **Found by** a model-run review of changed tests. One case had its flows shortened from 1 s to 100 ms.
- **Symptom.** In the dialer's unit test, two flows stall during one long message, each after 1 s, with 400 KB and 1 MB delivered. The pair falls back only at the third stall, so the message restarts once more. No process was measured.
- **Cause.** The cost of [the fix for NAT rebindings](two-rebindings-cause-fallback.md). A flow that has received for 400 ms counts as blocked only if it delivered as much as the one before it.
- **Attempts.** The earlier rule fell back here, and so also after two rebindings. `three_rebindings_during_a_long_message_cause_no_fallback` has 500 KB and 1 MB, and must not fall back; the bytes cannot tell the two apart.
- **Test.** `packet_limit_on_a_slow_link_causes_a_fallback_at_the_second_stall` in `crates/tframe-proto/src/connection/dialer/tests.rs` is an expected failure.

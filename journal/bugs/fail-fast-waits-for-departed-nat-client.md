# Fail-fast sends waited for a departed client behind NAT

- **Found by** a model-run test of names and NAT, on real processes.
- **Symptom.** From 1 s after a client's shutdown, or at once after its SIGKILL, each fail-fast send to its name took its whole timeout. aa69945 did the same.
- **Cause.** Only a failed dial kept a peer unavailable, and a peer without an address is never dialled.
- **Fix.** Fail-fast messages for such a peer wait only until 1 s after its path ended, in which a live client redials.
- **Test.** `fail_fast_send_waits_only_for_the_redial_of_a_client_behind_nat` in `crates/tframe-proto/tests/connections/redials.rs` (5 s without the fix).

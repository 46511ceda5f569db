# A client behind NAT stopped redialling its load balancer's backend

- **Found by** a model-run test that traced the failures of a history check, on real processes. aa69945 has it too.
- **Symptom.** A masqueraded client was cut off from its backend for 3 s, and its redial reached another one. The first backend's sends to the client's name then failed as `unreachable`: 65 of 65 in 65 s. That ends when the client sends to that backend's name. With one backend, without the partition or without NAT, no send failed. If the client also has a direct flow to the backend, messages that were sent on the abandoned one wait for their timeout.
- **Cause**, from reading. A remainder of [the fix for redials through a load balancer](balancer-redial-fails-live-peer.md). One unanswered SYN at the backend's own address ends the redials, and `handle_other_endpoint` resets `persistent_until`.
- **Fix.** [That of the cut-off backend](cut-off-backend-reported-restarted.md). The background dials continue at the backend's own address, with the limits that apply to any silent peer.
- **Not done.** Background dials do not go to the load balancer, because each would cost another backend a handshake, and the client a firewall entry, for as long as the first is away. So a backend whose own address the client cannot reach gets it back only when the client sends to it.
- **Test.** `undialable_client_redials_its_backend_after_a_partition` in `crates/tframe-proto/tests/connections/redials.rs`.

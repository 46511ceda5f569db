# A paused backend was reported as restarted

- **Found by** a model-run test of the fixes to redials and names.
- **Symptom.** A client had reached a backend through a load balancer, which sent its redial to another one. If the first backend was paused for 1.5 s meanwhile, its messages failed as `peer_restarted`.
- **Cause.** The backend's own address got one dial, and every failure of it counted as the backend's end. A paused process's kernel accepts that dial, and the handshake then times out.
- **Fix.** A timeout of an accepted connection, a local `reconnect` and the rejection *retry* do not show who listens, so the dial is repeated. The same holds for the dial that checks a load balancer's refusal.
- **Cost.** Messages that may have reached a hung backend wait for their timeout, as they do without a load balancer.
- **Test.** `paused_backend_gives_peer_restarted_only_if_it_exits` in `crates/tframe-proto/tests/connections/redials.rs`.

[An unanswered SYN](cut-off-backend-reported-restarted.md) was a separate bug.

# A peer was evicted between its hello and its `Bind`

- **Found by** the fault simulator (seed 7059288), and repeated by a model-run test of networks and names, on real processes.
- **Symptom.** At `max_peers`, 77 to 97 of about 13,000 sends of reconnecting clients failed as `peer_restarted`.
- **Cause.** Only a new subflow was protected until its `Bind`. A known peer's stayed first in the eviction order.
- **Fix.** The registry records each admission, and no subflow is evicted within a lease of it unless the handshake has its verdict. A hello for a subflow that another engine is evicting gets *retry* before any message is sent.
- **Cost.** A new peer may wait 300 ms longer at a full table.
- **Tests.** `known_peer_is_not_evicted_between_its_hello_and_its_bind` in `crates/tframe-proto/tests/connections/handshakes.rs`. The seed is in `seeded_schedules_keep_every_promise`.

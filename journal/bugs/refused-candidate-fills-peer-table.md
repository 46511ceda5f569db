# A refused process kept new peers out of a full table

- **Found by** the fault simulator (seed 7088130), and repeated by a model-run test of networks and names, on real processes.
- **Symptom.** At `max_peers`, a new peer was refused for as long as a message waited for the address of a dead, superseded process.
- **Cause.** The dialling subflow kept the refused process's name, which counted as a peer. It had never connected, so it never counted as departed.
- **Fix.** When such a subflow is selected for eviction, it gives up the name and keeps dialling its address.
- **Cost.** None known.
- **Tests.** `refused_process_does_not_keep_its_name_in_a_full_peer_table` in `crates/tframe-proto/tests/connections/handshakes.rs`. The seed is in `seeded_schedules_keep_every_promise`.

# Keepalives made the flow budget evict active peers

- **Found by** a model-run test of the [dial-back check](one-way-firewall-no-redial.md), on real processes.
- **Symptom.** Beside nine idle clients behind a one-way firewall, 60 sends of six active peers caused 58 evictions instead of 4. None failed.
- **Cause.** A regression: evictions went by the last arrival, which those clients' keepalives now renewed every 300 ms.
- **Fix.** An arrival counts only if the path has carried a message since the previous scan, which costs the data path nothing.
- **Test.** `keepalives_do_not_count_as_use_of_a_path` in `crates/tframe-proto/tests/connections/names.rs`.

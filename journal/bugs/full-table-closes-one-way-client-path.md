# A full firewall table makes a client behind a one-way firewall unreachable (partly open)

- **Found by** a model's reading of the code, with the [fix to evictions by the flow budget](evicted-one-way-client-never-redials.md).
- **Symptom.** A client behind a one-way firewall without NAT dialled while the firewall's table was full, and later closed its unused path to a server. The server could not reach it until it sent again.
- **Cause.** `TableCheck` closes unused paths to free their entries, and ignored the [dial-back check](one-way-firewall-no-redial.md). No redial follows a `Goodbye`.
- **Fix.** A path without a successful check is redialled in the background after 15 s, one per second and engine. If its new check succeeds within 1 s and it is still unused, it is closed again.
- **Cost.** One more connection for each such path. If the table is still full then, the path stays open: 125 of 545 did in the small `full-mesh` scenario, whose table has 640 entries.
- **Tests.** `client_behind_a_one_way_firewall_is_reachable_after_a_full_table` and `dialable_client_keeps_no_unused_path_after_a_full_table` in `crates/tframe-proto/tests/connections/redials.rs`.

## What remains

The client is unreachable until that redial, even if the table has room sooner. `client_behind_a_one_way_firewall_is_reachable_a_second_after_a_full_table` is the expected failure.

While the table is full, every check fails, so a dialable client and this one receive the same packets. If neither closes its path, a mesh that has filled the table at its start keeps it full for ever. If either redials at once, it reuses its own closed entry, which lasts 10 s, and frees nothing.

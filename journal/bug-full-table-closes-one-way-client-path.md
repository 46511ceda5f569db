# A full firewall table makes a client behind a one-way firewall unreachable (open)

- **Found by** a model's reading of the code, with the [fix to evictions by the flow budget](bug-evicted-one-way-client-never-redials.md).
- **Symptom.** A named client behind a one-way firewall without NAT dials while the firewall's table is full, and later closes its unused path to a server. The server's send by name still fails as `unreachable` 30 s after the table admits entries again.
- **Cause.** An unanswered dial starts `TableCheck`, which closes unused paths to free their entries. `get_idle_usage` exempts an initiator behind NAT, but ignores the result of the [dial-back check](bug-one-way-firewall-no-redial.md). No redial follows a `Goodbye`, and the server cannot dial, so only the client's next send opens a path.
- **Attempts.** None. A full table also fails the dial-back check, so exempting every path that has failed it would keep the entries of dialable clients too.
- **Test.** The expected failure is `client_behind_a_one_way_firewall_is_reachable_after_a_full_table` in `crates/tframe-proto/tests/connections/redials.rs`. Without the client's unanswered dial, its send is confirmed.

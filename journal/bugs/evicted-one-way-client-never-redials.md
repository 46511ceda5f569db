# An evicted client behind a one-way firewall never redialled

- **Found by** a model-run test of the fixes to redials and names.
- **Symptom.** A server at its `flow_budget` closed the idle flow of a named client behind a one-way firewall without NAT. No send by name arrived in 15 s, in 3 of 3 runs. A second process of that name was then accepted, and the live client was `rejected`.
- **Cause.** Only an initiator whose address was translated counted as undialable, and no redial follows a `Goodbye`.
- **Fix.** Neither side's budget closes a named initiator's path before the [dial-back check](one-way-firewall-no-redial.md) has succeeded. An eviction starts the check on the eight least recently used paths without a result. After a failed check the path does not count against the budget.
- **Cost.** A path that is younger than its check is passed over, so the budget can be exceeded for a round trip. A full firewall table also fails the check, and keeps named paths open until it is repeated.
- **Left.** An initiator that finds the table full still [closes its own unused path](full-table-closes-one-way-client-path.md), because it cannot tell a dropped dial-back from that table.
- **Test.** `flow_budget_evicts_a_named_client_only_if_it_can_be_dialled` in `crates/tframe-proto/tests/connections/names.rs`.

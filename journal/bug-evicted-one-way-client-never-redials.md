# An evicted client behind a one-way firewall never redials (open)

- **Found by** a model-run test of the fixes to redials and names.
- **Symptom.** A server at its `flow_budget` closed the idle flow of a named client behind a one-way firewall without NAT. No send by name arrived in 15 s, in 3 of 3 runs. A second process of that name was then accepted, and the live client was `rejected`.
- **Cause.** `HelloPair::protects_name` exempts only an initiator whose address is translated, and no redial follows a `Goodbye`.
- **Not tried.** Requiring an answered claim probe before the eviction of a named initiator.
- **Test.** `flow_budget_evicts_a_named_client_only_if_it_can_be_dialled` in `crates/tframe-proto/tests/connections/names.rs` is an expected failure.

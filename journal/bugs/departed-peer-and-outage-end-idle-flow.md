# A departed peer and an outage ended an idle flow

- **Found by** a model-run test of the fixes to redials and names.
- **Symptom.** A client behind a one-way firewall was partitioned for 4 s, 29 s after another of its peers had left. It closed its idle flow, and every send to it by name failed for the 25 s measured, in 5 of 5 runs.
- **Cause.** A regression of [background redials](one-way-firewall-no-redial.md): each unanswered one started the check for a full firewall table. The outage failed both test connections, so the check closed the path with `Goodbye`, after which nobody redials.
- **Fix.** A background dial starts no check. Each test also sends an urgent token on the path, and a path that is silent too stays open.
- **Cost.** One token and its echo per test connection.
- **Test.** `outage_is_not_taken_for_a_full_table` in `crates/tframe-proto/tests/connections/redials.rs`, and `background_dials_start_no_table_check` in `background_dials.rs` beside it.

# A stray RST can cost a flow, and not only a resend (open)

- **Found by** a model's comparison of the manual's versions. "A stray RST or data segment costs at most a resend" had gained an exception for a new flow. It has its earlier wording again.
- **Symptom.** A RST whose sequence number is the expected one, or up to 32 KiB before it, ends a flow that still works. The pair makes a new handshake, and a long message in progress starts again. The message of the test is confirmed.
- **Cause.** That is how a peer or a NAT answers a flow that it has forgotten, and the endpoint believes it at once. A blind RST matches with a probability of about 2^-17.
- **Why it is open.** A system could keep the promise where no firewall has acted on the RST: it would probe the flow, and redial only without an answer. That would delay each report of a restart or a closed port, and was not tried.
- **Test.** `stray_reset_with_the_expected_sequence_number_costs_no_flow` in `crates/tframe-proto/src/engine/tests/messages.rs` is the expected failure. `test_stray_resets_and_data_cost_at_most_a_resend` checks that RSTs with other numbers fail no message.

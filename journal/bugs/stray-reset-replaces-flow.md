# A stray RST could cost a flow, and not only a resend

- **Found by** a model's comparison of the manual's versions. "A stray RST or data segment costs at most a resend" had gained an exception for a new flow. It has its earlier wording again.
- **Symptom.** A RST whose sequence number is the expected one, or up to 32 KiB before it, ends a flow that still works. The pair makes a new handshake, and a long message in progress starts again. The message of the test is confirmed.
- **Cause.** That is how a peer or a NAT answers a flow that it has forgotten, and the endpoint believed it at once. A blind RST matches with a probability of about 2^-17.
- **Fix.** As with the challenge ACK of RFC 5961, the first such RST only causes an urgent token. The flow ends at a RST in a later pass, or if it receives nothing for 2 ms and four round trips, because a firewall may have deleted its entry. A flow that is not yet verified still ends at once.
- **Cost.** An idle flow learns of a killed peer one round trip later. A stray RST still costs the flow if its peer is too busy to answer in that time.
- **Tests.** `stray_reset_with_the_expected_sequence_number_costs_no_flow` in `crates/tframe-proto/src/engine/tests/messages.rs`. `test_stray_resets_and_data_cost_at_most_a_resend` checks that RSTs with other numbers fail no message.

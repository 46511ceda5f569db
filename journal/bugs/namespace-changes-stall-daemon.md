# One user's route changes stalled the daemon

**Found by** a model-run test of the host policy fixes, which had caused the case with marks. A user had 48 meshed clients, and 63 marks or 16,000 IPsec policies. With two changes a second in its namespace, 38 to 40 of 40 sends to another user failed.

**Cause.** The limits bounded the comparison of one flow, but every client compared one in each pass. An IPsec change compared all flows with all policies.

**Fix.** Routes are compared in slices of 0.5 ms. The engines of a thread reserve their slices in one sequence, at four times their CPU time. An IPsec change is compared only with the flows to the subnet of the changed policy.

**Cost.** A rule on marks or users takes four times as long to reach the last of many flows.

**Test.** `engines_of_one_thread_share_a_quarter_of_its_time`, and `ipsec_change_names_the_affected_peers` in `crates/tframe-io/tests/kernel/ports.rs`.

**Later find.** Changes of an exemption that matches every flow still cost the product of flows and policies. With 600 and 16,000, another client's send failed as `unreachable` after 5 s. The daemon now compares in slices of 0.5 ms, and drops that client's framed packets until the last. The send took 0.36 s (`test_changes_of_an_ipsec_exemption_fail_no_send_of_another_client`).

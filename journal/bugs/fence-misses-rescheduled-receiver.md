# The fence missed a receiver that restarted with another bound address

- **Found by** a model-run test of the fixes to redials and names.
- **Symptom.** A default-named receiver behind a forwarded port had dialled a sender that was then superseded. After the receiver restarted with another bound address, it delivered 9 of 9 stale sends in 3 runs.
- **Cause.** The sender's fence held only the pair of advertised and bound addresses, and the addresses that its subflows held at that moment.
- **Fix.** It also holds the advertised address alone, the alternate address, and each address at which the fenced name answers later. A default name is fenced by process, so reattaching to a daemon does not clear it. A clone that shares only private addresses is compared with a drift of 1/2,000 instead of 1/50.
- **Cost.** A superseded process refuses later default-named endpoints at those addresses too.
- **Tests.** `superseded_sender_stays_refused_by_a_restarted_receiver_that_had_dialled_it`, `superseded_sender_stays_refused_after_its_receiver_reattaches` and `superseded_sender_reaches_a_clone_that_ran_beside_its_receiver` in `crates/tframe-proto/tests/connections/names.rs`. `fence_covers_the_load_balancer_of_a_receiver_that_was_last_dialled_at_its_own_address` covers the alternate address.

# The earlier of two starts won at a moved address

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** Two hosts bound one virtual address under one name. When the route moved to the earlier process, it was delivered and the later one was superseded for good.
- **Cause.** At an equal address a candidate counted as later if a drift of 2% of its age allowed that. The rule assumed an exclusive bind, which two hosts do not share.
- **Fix.** The rule now needs evidence of a restart on one host: both clock readings fit one clock, that clock shows the later start, and the start can follow the incumbent's last echo. Otherwise the ages decide.
- **Cost.** After a reboot, a successor at the same address is ordered by age like one elsewhere. Two hosts can still be taken for one if their uptimes differ by less than 2% of the time since the incumbent's handshake, and the incumbent answered only within the first 2% of the candidate's life.
- **Tests.** `earlier_start_is_superseded_when_the_address_moves_to_it` in `crates/tframe-proto/tests/connections/names.rs`. `restart_on_one_address_waits_only_for_the_lease` had an incumbent that answered 50 s after its successor's start on the same bind; its drift case is now `restart_on_one_clock_succeeds_although_drift_makes_it_seem_older`.

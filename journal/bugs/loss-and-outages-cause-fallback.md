# Outages on a lossy link caused a fallback

- **Found by** a model-run test of combined faults.
- **Symptom.** Eight pairs with 5% loss and 12 outages of 1.5 s had 4 to 9 fallbacks in each of 3 runs. No message failed.
- **Cause.** Each outage marks a dial port for 130 s. With half of them marked, one lost SYN or SYN-ACK after an answered ephemeral dial was enough to select a stream.
- **Fix.** Once an ephemeral port has had an answer, a stream takes six unanswered dials of 50 ms, two per port, or three dials above a round trip of 12.5 ms. With half of the ports marked, all use one port, so they mark no other.
- **Cost.** Up to six SYNs before a fallback where the dial ports are blocked.
- **Tests.** `test_outages_on_a_lossy_link_cause_no_fallback` in `checker/tests/test_needless_fallback.py`, and `five_lost_syns_after_any_number_of_outages_cause_no_fallback` in `crates/tframe-proto/src/connection/dialer/tests.rs`.

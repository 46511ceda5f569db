# Alternating cancellations and probes exhausted memory

- **Found by** a model-run test with a faulty peer, on real processes.
- **Symptom.** A peer that cancelled each even number and probed each odd one grew its receiver by 978 MiB.
- **Cause.** The lowest absent number was accepted whatever the size of the set of confirmed numbers, in which each cancelled or refused number left a gap.
- **Fix.** `Cancel` resolves its number in every set. Refused numbers still leave gaps, so no message is accepted at 262,144 ranges until the sender resolves some.
- **Cost.** None known. The bound is about twice the open calls that default limits allow.
- **Tests.** `alternating_numbers_leave_a_bounded_number_of_ranges` in `crates/tframe-proto/src/session/inbox.rs`.

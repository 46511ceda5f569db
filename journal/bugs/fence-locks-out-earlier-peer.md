# An unanswered fence check locked out an earlier peer

- **Found by** a model-run test of [the fix for lost SYNs](lost-syns-bypass-fence-check.md), of which it was a regression.
- **Symptom.** A peer that had started before the fenced receiver was locked out if it first connected 60 s later (3 of 3 runs).
- **Cause.** With 2% of drift, a start counts as later once the age is 50 times its lead.
- **Fix.** Silence keeps a peer out only if it may be later with 0.05% of drift, the allowance for the order of starts. It is still refused within 2% if it answers at the address.
- **Limit.** The lockout now begins at 2,000 times the lead. Ages cannot order starts that are closer than their drift.
- **Test.** `closed_port_admits_an_earlier_peer_that_connects_much_later`.

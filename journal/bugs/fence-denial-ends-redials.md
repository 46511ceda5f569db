# A temporary fence denial ended an undialable client's redials

- **Found by** a model-run test of [the fix for endless retries](fence-retries-fill-firewall.md), of which it was a regression.
- **Symptom.** A default-named client behind a one-way firewall reconnected to a superseded endpoint during a 0.4 s outage of the fenced address. It then stayed unreachable until it sent (5 of 5 runs).
- **Cause.** An unanswered fence check answered *denied*, and `RedialPolicy::handle_failure` ends the background dials after that answer.
- **Fix.** A previously accepted peer gets *temporarily denied*, a new reason in protocol version 4. Its sends fail as before, but its background dials continue. Their interval doubles up to 6.4 s, and is reset by a refused or unanswered dial, after which a successor may answer.
- **Rejected on paper.** Dialling the fenced address in the background, or letting new peers redial too: a brief return of the old receiver would then admit a replacement that had been denied.
- **Cost.** In a 60 s outage the client sends 30 SYNs if the port is closed, and 222 if it is silent (virtual time). It reconnects up to 6.4 s after a long outage. A version 3 peer reads the reason as *denied*.
- **Tests.** `undialable_client_redials_after_an_unanswered_fence_check` and `temporarily_denied_client_backs_off_and_reconnects_after_a_long_outage`.

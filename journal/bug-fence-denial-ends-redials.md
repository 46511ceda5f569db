# A temporary fence denial ends an undialable client's redials (open)

- **Found by** a model-run test of [the fix for endless retries](bug-fence-retries-fill-firewall.md), of which it is a regression.
- **Symptom.** A default-named client behind a one-way firewall reconnected to a superseded endpoint during a 0.4 s outage of the fenced address. It then stayed unreachable until it sent (5 of 5 runs).
- **Cause.** An unanswered fence check answers *denied*, and `RedialPolicy::handle_failure` ends the background dials after that answer, as if it were permanent.
- **Test.** `undialable_client_redials_after_an_unanswered_fence_check` is expected to fail.

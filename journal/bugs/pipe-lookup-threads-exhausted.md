# 64 slow look-ups blocked all others

- **Found by** a model-run test of the operator's tools.
- **Symptom:** With a silent DNS server and 64 names, a send to a name in `/etc/hosts` timed out.
- **Cause:** No look-up started while 64 threads ran.
- **Fix:** Each of the cache's 4,096 entries may have a thread. Past that, or if the system refuses a thread, the send fails at once and says why. `pipe` raises its descriptor limit, because each look-up has a socket. In a DNS outage this costs a thread per name.
- **Test:** `test_many_hanging_look_ups_delay_no_other_look_up`.

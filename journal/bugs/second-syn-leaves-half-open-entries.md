# On a host that sets the TTL, unanswered attached dials filled firewalls

- **Found by** a model-run test of [the second SYN](attached-syn-reset-out-of-window.md), which had caused it.
- **Symptom.** With `ip ttl set 64` in the output chain, dials to 10 silent peers left 249 half-open entries in 15 s instead of 10.
- **Cause.** The capture required a hop limit of 1, so it missed the loopback SYN and then the one to the peer, which got no RST.
- **Fix.** Port 0 identifies the loopback SYN again, and a SYN to the peer is always withdrawn.
- **Test.** The `ip ttl set 64` case of `test_reset_that_withdraws_a_clients_syn_is_in_the_window`.

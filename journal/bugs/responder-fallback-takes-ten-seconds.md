# A responder that cannot dial took ten seconds to fall back

- **Found by** a model-run test of the fix for stopped peers, which had caused it.
- **Symptom.** A firewall dropped framed segments and the SYNs towards the initiator, and only the responder sent. Fallback took 9.4 s instead of 0.6, and sends with a 5 s timeout failed.
- **Cause.** That fix replaced the later canaries by test connections. The firewall dropped a responder's test connections with its pings, so nothing ended its wait.
- **Fix.** A responder whose pings fail may be the canary again.
- **Test.** `test_responder_that_cannot_dial_falls_back` in `checker/tests/test_interruptions.py`.

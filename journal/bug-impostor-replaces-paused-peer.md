# An impostor replaces a paused peer (open)

- **Found by** a model-run test of bad input.
- **Symptom.** While a peer is paused, a connection from another host that states its name and incarnation, without its secret, is accepted. The receiver reports `restarted`.
- **Cause.** The paused incumbent does not answer its challenge, and `Succession` then accepts a candidate of equal order as a successor.
- **Attempt.** Such a candidate waited for as long as the incumbent had a path. That change was reverted, and the reason was not recorded.
- **Test.** `test_paused_peer_keeps_its_name_against_its_own_incarnation` in `checker/tests/test_bad_input.py` is an expected failure.

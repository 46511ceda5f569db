# An impostor replaced a paused peer

- **Found by** a model-run test of bad input.
- **Symptom.** While a peer was paused, a connection that stated its name and incarnation, without its secret, was accepted. The receiver reported `restarted`, and failed the peer's messages.
- **Cause.** `Succession` treated such a candidate like a successor: it won if the incumbent did not answer within 300 ms.
- **Fix.** No successor has its predecessor's incarnation, so the candidate is denied for as long as the incumbent has a session, with or without a path. A default name contains its incarnation, so any other incarnation is denied that name too.
- **Failed attempt.** Denying only while the incumbent had a path. A paused peer's path stalls, and the impostor then received 5 messages.
- **Cost.** If the impostor connects first, the real peer is denied until that session is forgotten, and not only for 300 ms. Such an impostor could already have a named peer superseded for good.
- **Tests.** `test_name_and_incarnation_do_not_suffice_to_take_over_a_session` again sends during each of its eight attempts, and allows no failure. `silent_incumbent_keeps_its_name_against_its_own_identifier` and `default_name_has_no_successor`.

**What no fix can change.** A host that states a configured name with a new incarnation can send exactly the bytes of a real successor, because a successor shares nothing with its predecessor but the name. The receiver must accept the successor of a silent process, so it accepts that host too. Only a key that the operator distributes could separate them, which is authentication.

# The dissector showed a wrong offset after a loss

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** A segment that was retransmitted after more than 1,024 later ones had an offset that was too high by a multiple of 1,024 segments, in captures of either host.
- **Cause.** The dissector took the highest index below the grant's limit. A hole limits no grant, so the limit can be any distance ahead.
- **Fix.** It starts from the nearest segment at a lower position, as the receiver does, and selects the slot's message by position. Where a capture lacks so many packets that two indexes fit, it shows none.
- **Test.** `test_dissector_locates_a_late_retransmission` in `checker/tests/test_dissector.py`.

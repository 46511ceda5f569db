# Many `cancel` lines stalled `pipe`

- **Found by** the checker's new cancellation traffic.
- **Symptom.** Of 5,700 cancelled sends, 2,300 to 4,400 had their outcome after 10 s.
- **Cause.** Each line decoded and compared the `id` of every open send, and 256 lines ran between two passes of the engine.
- **Fix.** Open sends are indexed by a hash of their `id`.
- **Cost.** One tree entry per open send; not measured.
- **Test.** `test_many_cancellations_end_their_sends_and_no_other`.

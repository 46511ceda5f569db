# Three callers that read no replies cut another to 300 calls/s

- **Found by** a model-run test of [the send reserve](dead-peers-exhaust-send-budget.md), which had caused it.
- **Symptom.** Beside three callers with 70 unread replies of 4 MiB each, 1,393 to 1,811 of a fourth's 8,000 calls with 2,000-byte replies succeeded. aa69945 answers all in 0.12 s.
- **Cause.** The three left only the reserve, where a peer's share was one message. The server therefore took no further request from the fourth until the receipt of each reply had arrived.
- **Fix.** That of [few-dead-peers-refuse-bursts.md](few-dead-peers-refuse-bursts.md).
- **Test.** `three_callers_with_unread_replies_leave_another_several_open_replies`.

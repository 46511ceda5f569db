# Six dead peers left a healthy one 16 open sends

- **Found by** a model-run test of [the send reserve](dead-peers-exhaust-send-budget.md), which had caused it.
- **Symptom.** Beside six paused peers with full budgets, 824 to 840 of 1,000 sends in bursts of 100 were refused. aa69945 refuses none.
- **Cause.** Six budgets are exactly three quarters of the total. At that point `SendUsage::has_room` dropped in one step to a 1,024th of the reserve.
- **Fix.** Within the reserve, a peer's share falls with the fifth power of what is free (cd61a2b).
- **Test.** `a_few_dead_peers_leave_room_for_a_burst`.

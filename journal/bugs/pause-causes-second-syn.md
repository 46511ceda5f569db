# A second SYN on busy cores (no bug)

- **Found by** a full-size run of `test_one_flow_carries_mixed_messages_without_invalid_packets`, which counted two SYNs in 2 of 4 cases.
- **Cause.** Until a flow has reported data above a hole, a descheduled receiver looks like a firewall that queues out-of-order segments. The sender then dials a [short-only subflow](../subflows.md), and rejects it once the first flow has answered.
- **Evidence.** With the same mix of lengths and pauses of 60 ms, 4 of 4 runs had three SYNs, one opened path and no stall. A trace showed the rejection of each further dial. Without pauses, 4 of 4 had one SYN. aa69945 had two or three with pauses, and two in 1 of 4 runs without. The original runs were not captured, and four more at full size had one SYN.
- **Why it stays.** The pair keeps one connection, as promised. Only a packet outside the flow can tell a pause from that firewall.

# Many senders collapse a very slow link (open)

- **Found by** the fix in `sim-warm-start-includes-handshakes.md`, in the simulator only.
- **Symptom.** 180 senders overload a 10 Mb/s link twofold, with 50 ms timeouts. If their flows opened on an idle link, goodput falls to 0 (4 of 4 seeds), and has not recovered 2 s after the overload. After congested handshakes it is 0.70.
- **Cause.** A trace shows that probes alone overload the link. The queue grows faster than any round trip is sampled, and back-off adds at most 48 ms. In each 100 ms, the flows repeat up to 266 records of messages and 935 of control frames. Those of the receiver each draw an acknowledgment into the queue. After 0.4 s without progress the flows stall and redial, before a send gap has had its first sample. The switch queue reaches 0.8 s.
- **Test.** `senders_that_connected_on_an_idle_link_keep_their_goodput` is the expected failure.

| Attempt, simulated, seeds 1 to 3 | Goodput | Seeds that recover within 1 s |
| --- | --- | --- |
| None | 0 | 0 |
| A: after a message expires in the network, probes are 130 ms apart until the next sample | 0 | 0 |
| The same with 250 ms | 0 to 0.12 | 3 |
| B: probes are 130 ms apart after the third | 0 | 0 |
| C: flows start with a hundredfold probe allowance, up to its limit | 0 | 0 |
| A, B and C | 0 to 0.08 | 2 |
| D: a probe that D-SACK shows as needless gives a round-trip sample | 0 | 3 |
| D, with a back-off of up to 100 ms | 0 | 3 |
| A back-off of up to 400 ms | 0 | 3 |

A trace of D shows why samples come too late. In the first 150 ms, new messages and their first probes put 430 ms of work on the link. An acknowledgment of a first copy is then taken for that of its probe, so the flow
finds further losses and halves its allowance. When the last three rows were measured, the unchanged code was not rerun for the last column.

None was kept. They also leave fewer than five probes before a stall, so random loss would end flows or a block would be noticed later. A fix probably needs a signal of congestion from the receiver.

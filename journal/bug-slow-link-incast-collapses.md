# Many senders collapse a very slow link (open)

- **Found by** the fix in `bug-sim-warm-start-includes-handshakes.md`, in the simulator only.
- **Symptom.** 180 senders overload a 10 Mb/s link twofold, with 50 ms timeouts. If their flows opened on an idle link, goodput falls to 0 (4 of 4 seeds), and has not recovered 2 s after the overload. After congested handshakes it is 0.70.
- **Cause.** Not established. The switch queue reaches 0.8 s instead of 0.4 s, 35% of the bytes are retransmissions, and every flow stalls and redials. Congested handshakes probably leave retransmission timeouts that are long enough to prevent that.
- **Test.** `senders_that_connected_on_an_idle_link_keep_their_goodput` is the expected failure.

# Shorter messages keep a long one from receive memory

**Found by** a model-run test of the core. While three senders kept `receive_long_bytes` full with messages of 64 KiB, a fourth peer's 4 MiB message failed after 9.9 s, and 24,000 later ones were confirmed.

**Cause.** Each dequeue freed 64 KiB, which a shorter message took at once. Priority holds no memory, so aging did not help.

**Fix.** Among the peers none of whose messages has started for 100 ms, the one that has waited longest is starved. The others leave the length of its next message free. Holding memory for the oldest message
instead would let one peer's backlog delay all others.

**Cost.** Up to one message's length of the budget is unused meanwhile.

**Test.** `shorter_messages_do_not_keep_another_peer_from_receive_memory`, in virtual time.

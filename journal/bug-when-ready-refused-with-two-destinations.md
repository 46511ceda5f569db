# `send_when_ready` fails for a peer that is addressed in two ways (open)

**Found by** a model-run test of the library. Of 40,000 sends to one peer, by address and by name, 31,600 failed as `backpressure` with delivery `no`, without a fault. aa69945 has it too.

**Cause.** The handle counts its limit per destination as written, and the engine per peer. So the handle admits up to twice what the engine accepts.

**Why it is open.** No fix was attempted. The engine could apply only the total limit to sends that a handle has admitted, but one peer could then hold its limit once per spelling.

**Test.** `waiting_sends_to_one_peer_by_address_and_by_id_all_succeed` is the expected failure.

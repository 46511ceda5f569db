# `send_when_ready` failed for a peer that was addressed in two ways

**Found by** a model-run test of the library. Of 40,000 sends to one peer, by address and by name, 31,600 failed as `backpressure` with delivery `no`, without a fault. aa69945 has it too.

**Cause.** The handle counts its limit per destination as written, and the engine per peer. So the handle admitted up to twice what the engine accepted.

**Fix.** The engine applies only the total limits to a waiting send that a handle has admitted. Telling the handle which destinations are one peer would not do: it admits a full limit to an address before the handshake shows whose it is.

**Cost.** With these methods, a peer that is addressed in several ways can hold its limit once for each, like as many peers. The totals are unchanged.

**Test.** `waiting_sends_to_one_peer_by_address_and_by_id_all_succeed`.

# Forcing TCP by an unproven address has no effect

**Found by** a model-run test of the operator's commands. A server acknowledged `force_tcp` for the address of a connected client, and the session stayed framed.

**Cause.** The client had opened the connection, so its address was unproven. The command marked a new subflow for that address, which passed the mark on only if it dialled.

**Fix.** The mark also applies to each peer that states that address from that IP, whether it is connected or connects later. That needs no proof, because it only moves the peer that makes the statement.

**Cost.** None.

**Test.** `forced_tcp_applies_to_a_peer_whose_address_is_unproven`, in virtual time.

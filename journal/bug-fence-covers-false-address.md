# A fence covered a falsely advertised address

**Found by** the fault simulator, in 4 of 200,000 seeds. A superseded endpoint refused a peer with a default name that had never superseded it. Its sends failed explicitly, with `Rejected`.

A superseded endpoint refuses the peer that told it so, and that peer's successors, which it recognizes by address. To cover a peer that had dialled it, the fence had been extended to advertised addresses.

| Seeds | Cause | State |
|---|---|---|
| 12910 | The fence included the dialer's alternate address, at which the peer had never answered | Fixed: that address counts only if it is not the advertised one |
| 39608, 118112 | Behind a shared NAT address, the peer advertised another endpoint's port | Fixed: a dialled port replaces the advertised port of the same IP address |
| 136480 | A process starts later, falsely advertises the fenced peer's port of their NAT address, and dials | Fixed: its hello looks like a successor's, so the endpoint dials that port. The process is accepted only if another endpoint answers there |

**Cost.** If a peer answers at two addresses, of which only the unadvertised one was dialled, a successor with another bound address is not refused at the advertised one. A successor that cannot be dialled at its advertised address gets `rejected` after 1 s instead of at once. A refusal or silence at that address admits nobody, because a real successor behind a one-way firewall causes the same.

**Tests,** in `crates/tframe-lab/src/sim/faults/tests.rs`: `fence_excludes_an_address_that_the_peer_only_advertises`, and `fence_excludes_a_peer_that_falsely_advertises_its_address`. In `crates/tframe-proto/tests/connections/names.rs`: `peer_that_advertises_a_fenced_address_is_accepted_only_if_another_endpoint_answers_there`.

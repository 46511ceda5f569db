# A fence covers a falsely advertised address

**Closed.** [Fail-stop fencing](../fail-stop-fencing.md) replaced the fence by address. The text below describes the state before that.

**Found by** the fault simulator, in 4 of 200,000 seeds. A superseded endpoint refused a peer with a default name that had never superseded it. Its sends failed explicitly, with `Rejected`.

A superseded endpoint refuses the peer that told it so, and that peer's successors, which it recognizes by address. A wrong `advertised_address` makes another endpoint look like one.

| Seeds | Cause | State |
|---|---|---|
| 12910, 39608, 118112 | The fenced peer advertised another endpoint's address, at which it had never answered | These pass. That endpoint is refused if it starts later and advertises the address too, as in seed 21003418, which passed before [advertised addresses were fenced](fence-skips-advertised-port.md) |
| 136480 | A process starts later, falsely advertises the fenced peer's port of their NAT address, and dials | Open |
| 21212026 | The fenced peer and a later process both advertise a third endpoint's address | Open |
| 22060342, 22075722, 22145846, 22147524, 22169044, 23006874, 23041402, 23075150, 23085438, 23108878, 23138860, 23166582, 23172700, 23184590 | The fenced peer and a later process advertise the same forwarded port or load balancer | Open |
| 74272 | No false address: the fenced peer and a later backend both advertise their load balancer | Open |
| 182994 | No false address: a later backend answers at the load balancer where the fenced peer did | Open |

The last two passed before [the fence covered a restart with other addresses](fence-skips-advertised-port.md), which is what such a backend looks like. Seeds 30224 and 21222228 had [another cause](fence-covers-earlier-peer.md).

**Attempt.** In 2617a1e the endpoint dialled that port, and accepted the process if another endpoint answered. The seed passed. But a model-run test then started a real replacement, which connected before the port moved to it. It delivered 40 of 40 messages of the superseded sender, in 3 of 3 runs, so the change was undone.

**Why it is open.** Until the port moves, a replacement and a process with a wrong address send the same packets, and the same endpoint answers at the port. Admitting both would need a new proof before every message to them. Refusing both gives an explicit failure, in a process that was already told to exit. Nor does it help to remember who ran at the newcomer's address: in four of the five seeds, the superseded endpoint had never connected to that process.

**Tests,** in `crates/tframe-lab/src/sim/faults/tests.rs`: `fence_excludes_an_address_that_the_peer_only_advertises`, and the expected failures `fence_excludes_a_peer_that_falsely_advertises_its_address`, `fence_excludes_a_later_backend_that_advertises_the_load_balancer` and `fence_excludes_a_later_backend_that_answers_at_the_load_balancer`.

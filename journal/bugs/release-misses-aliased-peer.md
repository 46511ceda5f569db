# A release of forced TCP missed a peer that shares an address

- **Found by** the fault simulator: seeds 22065752, 22092172, 23016338, 23102372 and 23186030.
- **Symptom.** After TCP was forced and released for one address, a session with another peer stayed on kernel TCP for good. No message failed. The peers had false advertised addresses, or shared a load balancer.
- **Cause.** A release also [clears the holders of the peer's other addresses](release-by-address-ignored.md) in the registry. If such a holder belonged to another peer, its dialer was not told, kept its copy of the flag, and never probed.
- **Fix.** Every holder that a release clears is notified, with its siblings.
- **Cost.** None known.
- **Test.** `framing_resumes_for_a_peer_that_states_a_released_address` in `crates/tframe-lab/src/sim/faults/tests.rs`.

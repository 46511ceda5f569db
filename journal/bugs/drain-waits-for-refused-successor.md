# A drain waited for a successor that it refused

- **Found by** a model-run test of rolling restarts.
- **Symptom.** A named client behind NAT or a one-way firewall shut down, and its server sent it one message and then drained. The drain took its whole 5 s. Behind a daemon, 73 or 74 of another application's 120 sends failed meanwhile, in 5 of 5 runs.
- **Cause.** The message waited for the client's successor, whose hellos a drain answers with *retry*. Only a refused dial would have failed it.
- **Fix.** A drain fails such messages as `unreachable`: at once if the peer has no address, and after 1 s of dials if it has never answered at its address.
- **Cost.** A successor at such an address that takes longer to answer no longer gets the message.
- **Test.** `drain_waits_only_for_a_successor_that_it_can_dial`.

# A peer that is forced to TCP becomes unreachable by address

**Found by** a model-run stress test of reconnects. After a forced peer had reconnected twice, every send to its address failed as `unreachable`, while the server dialled 60 times a second.

**Cause.** The subflow that dialled to prove the address did not know its peer, and so proposed framing. Its own side rejected the finished flow with `UseTcp`, and it repeated the same dial.

**Fix.** For a second after that rejection, from either side, a subflow's dials propose no framing.

**Cost.** None.

**Test.** `dial_that_reaches_a_forced_peer_continues_on_kernel_tcp`, in virtual time.

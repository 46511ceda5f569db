# Framing ended when the interface joined a bridge

**Found by** a model-run test of the host policy fixes, which had caused it. All 150 later messages of an embedded endpoint used kernel TCP.

**Cause.** The updated socket filter ignored the new port, and the tcx bypass on that port dropped framed packets before the bridge got them.

**Fix.** The filter keeps accepting an interface that has the bypass. Detaching the program would wait for the RTNL lock under the mutex that engines take.

**Cost.** The few packets that the bypass passes reach the engine twice.

**Test.** `test_framing_continues_after_the_interface_joins_a_bridge` in `checker/tests/test_address_removal.py`.

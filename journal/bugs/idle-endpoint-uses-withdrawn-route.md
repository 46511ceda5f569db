# An idle endpoint used a withdrawn route

**Found by** a model-run test of host policy. The first message of an idle `Endpoint` passed a blackhole that was 2 s old.

**Cause.** A device applied the resolver's updates only in `flush`, and an `Endpoint` transmits before any flush after its sleep.

**Fix.** The look-up of a next hop applies them first.

**Cost.** One atomic load per packet.

**Test.** `first_packet_of_an_idle_device_takes_the_current_route` in `crates/tframe-io/tests/kernel/routes.rs`.

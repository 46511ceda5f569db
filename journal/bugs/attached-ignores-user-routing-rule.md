# Attached payloads ignored a routing rule on their user

**Found by** a model-run test of the daemon. With `ip rule add uidrange`, only the handshake took the user's route, and 2 MB took that of the daemon's
user.

**Cause.** Route queries had no `RTA_UID`, and clients share a device's route cache.

**Fix.** Every query states its user. A connection whose owner has another route than the process that opened the device stays on kernel TCP, and its
raw probes and resets are not sent. That also covers `setuid` after an embedded bind.

**Cost.** Such a client is not framed.

**Test.** `test_connection_that_can_take_another_route_stays_in_the_kernel[*-user]` in `checker/tests/test_routing_policy.py`.

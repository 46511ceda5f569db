# A probe passes a firewall rule on its user

Open.

**Found by** a model's reading of the code, and then reproduced. After `setuid`, and with `meta skuid 65534 ct state new drop`, the endpoint's dials failed, but one SYN left the host: the probe of an address whose owner had connected.

**Cause.** Probes and pings use a raw socket, which has the user that bound the endpoint or runs the daemon. The probe has no payload and opens no connection. Messages then use the connection that the peer opened, which the rule allows.

**Rejected by reasoning.** A new raw socket needs `CAP_NET_RAW`, which `setuid` has dropped, and the daemon would need `CAP_SETUID`. Sending no probe or ping for another user would disable both for every unprivileged client of the daemon, and so double its firewall entries and slow its recovery.

**Test.** `test_probe_follows_a_firewall_rule_on_the_current_user` in `checker/tests/test_host_firewall.py` is an expected failure.

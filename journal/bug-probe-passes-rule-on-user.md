# A probe passes a firewall rule on its user

Fixed, except in a daemon without `CAP_SETUID`.

**Found by** a model's reading of the code, and then reproduced. After `setuid`, and with `meta skuid 65534 ct state new drop`, the endpoint's dials failed, but one SYN left the host: the probe of an address whose owner had connected. The probe has no payload and opens no connection.

**Cause.** Probes and pings use a raw socket, and the firewall sees the user that opened it.

**Fix.** The daemon opens each client's raw socket under `setfsuid`. A process that calls `setuid` later can get no new one. It sends probes and pings only to addresses that one of its streams has reached, and dials the others at once.

**Cost.** After `setuid`, the first message to the address of a peer that dialled first takes a dial (5 ms in 4 of 4 sends), and so a second firewall entry for 10 s.

**Open.** Without `CAP_SETUID`, the daemon's probes have its own user, and they always have its cgroup. Dialling first there too would double the firewall entries of every starting deployment whose clients are unprivileged.

**Test.** `test_probe_follows_a_firewall_rule_on_the_current_user` and `test_daemons_probe_has_the_user_of_its_client` in `checker/tests/test_host_firewall.py`. The latter's `False` case is an expected failure.

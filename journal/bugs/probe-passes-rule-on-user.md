# A probe passes a firewall rule on its user

Fixed for the user and the group, and open for the cgroup of a daemon's client.

**Found by** a model's reading of the code, and then reproduced. After `setuid`, and with `meta skuid 65534 ct state new drop`, the endpoint's dials failed, but one SYN left the host: the probe of an address whose owner had connected. The probe has no payload and opens no connection.

**Cause.** Probes and pings use a raw socket, and the firewall sees the user that opened it.

**Fix.** The daemon opens each client's raw socket under `setfsuid` and `setfsgid`. A process that calls `setuid` later can get no new one, and a daemon without `CAP_SETUID` and `CAP_SETGID` gets none of that owner. Either sends probes and pings only to addresses that one of its streams has reached, and dials the others at once.

**Cost.** In those two cases, the first message to the address of a peer that dialled first takes a dial (5 ms in 4 of 4 sends), and so a second firewall entry for 10 s.

**Open.** The daemon's probes have its cgroup. `cgroup_sk_alloc` takes a socket's cgroup from the task that creates it, and a client cannot create a raw socket.

| Design that was not built | Why not |
|---|---|
| Dial first whenever the cgroups differ | They differ under systemd and Kubernetes, so every pair that sends by address both ways would take a second firewall entry, also on hosts without such a rule. A daemon without `CAP_SETUID` behaves so: 10 pairs took 20 entries instead of 10 |
| Create the socket in a child with `CLONE_INTO_CGROUP` | The daemon would need write access to all cgroups, and a client could freeze a task that shares its descriptors |

**Test.** `test_probe_follows_a_firewall_rule_on_the_current_user` and `test_daemons_probe_has_the_user_of_its_client` in `checker/tests/test_host_firewall.py`. `test_daemons_probe_has_the_cgroup_of_its_client` in `test_guest_routing.py` is an expected failure.

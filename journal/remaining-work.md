# What remains

The README's [known issues](../README.md#known-issues) list the open bugs with their tests. Each bug, fixed or open, has a `bug-*.md` file here. This page has the rest.

## Remainders without a test

| Remainder | Evidence |
| --- | --- |
| An attached client's [pause of under 30 ms](bug-route-churn-hides-client-pause.md) counts as running, so a payload can pass a route that changed in that time | Read in the code |
| A send that needs a dial during a [daemon's drain](bug-nested-call-stalls-daemon-restart.md) can end as `unknown` in an outage | Read in the code |
| While a stopped client delays a daemon's drain, the other clients answer `/health` with 503 although they are served | 3 of 3 runs |
| In a user namespace with `drop_capabilities`, [one congested route stops the device](bug-slow-route-stops-device-in-user-namespace.md) | The fix opens further sockets, which needs a capability |
| `test_short_messages_pass_a_hole_behind_a_queueing_firewall` fails if the second flow opens over 37 ms after the hole | With 12 copies on six cores: 5 of 100 runs, and 9 of 100 at aa69945. In one capture the flow opened after 42 ms |
| `tframe scenario overload` fills 0.87 to 0.88 of the links at 150% load, against its target of 0.9 | Simulated, as at aa69945; not traced |
| `tframe scenario recovery` has a short p99 of 53 µs a second after `incast-restart-overload`, against its target of 50 | Simulated; 57 µs at aa69945; not traced |
| Long messages with short timeouts [get almost no goodput](bug-link-overload-long.md) in an overload of a receiver whose CPU cannot fill its link | Simulated only |
| At full size, `test_overload_is_refused_and_the_link_stays_full[framed]` failed once beside other tests | Its assertion was not recorded. Alone on four cores it passed 5 of 5 runs, with a utilization of 0.96 against its bound of 0.9. Quick runs on busy cores have had 0.82, so CPU time is the probable cause |
| Recovery of 3,600 sessions took 1.17 to 2.12 s, and wall-clock overload by 200 senders had a goodput of 0 to 0.2 | Not measured since aa69945; [silent-connections.md](silent-connections.md), [overload.md](overload.md) |

## Speed and features

| Part | Remaining | Details |
| --- | --- | --- |
| Regressions against 3d62bdc | Probably less utilization at 25 Gb/s. An armed probe socket makes the kernel clone each TCP packet to its address. Slower recovery after 200 senders overload a link | [start-up-backlog.md](start-up-backlog.md), [address-claims.md](address-claims.md) |
| Idle daemon | 100 idle clients take 1.5% of a core, against 0.8% at aa69945 and a target of 1%, probably for the checks of 33 listeners each. A killed client is reported after 6 ms (8 to 10 at aa69945), against a target of 5 | `checker/run benchmark -k "idle or killed"` |
| Data path | 4,000 instructions per call against 2,500: one descriptor per record, flat subflow state, sealing at submission, cheaper grants. The four parts own their fields, but most methods are `Engine`'s, and the control plane runs on each engine. `has_separate_link`. The emulator is 2–10 µs late | [fast-path.md](fast-path.md) |
| Connections | The handshake in which the initiator speaks first, and its system calls off busy engines | [silent-connections.md](silent-connections.md) |
| Overload | The README's server under 60 senders, busy loops, and fallback | [overload.md](overload.md) |
| Latency at scale | 25 µs; three cores, 90% load, interrupt moderation and 100 Gb/s do not keep up; costs validated against `bench`; new workloads; fewer mechanisms | [steady-state-latency.md](steady-state-latency.md) |
| Client | CPU at 1,000 calls/s, with few busy peers and beside long messages. One dequeue for both back ends. The daemon's rates and shared schedule | [direct-endpoint.md](direct-endpoint.md) |
| Deployment | The packet device opens before readiness only with `--address`. `tcp_only` accepts framing settings | [deployment.md](deployment.md) |
| Not started | gRPC, C, Python, replicas and TLS; the runs on 100 and 1,000 machines; measuring the figures of `docs/performance.md` again on loss, capacity, slow simulated links, services and eRPC | |

# What remains

| Part | Remaining | Details |
| --- | --- | --- |
| Regressions against 3d62bdc | Refusals when a load of 10 or 15 Gb/s starts on three cores, and probably less utilization at 25 Gb/s. An armed probe socket makes the kernel clone each TCP packet to its address. Slower recovery after 200 senders overload a link | [start-up-backlog.md](start-up-backlog.md), [address-claims.md](address-claims.md) |
| Outcomes | After one `Poller` panics, the endpoint's others panic instead of reporting outcomes. A reply that expires in the daemon's queue has no test | |
| Data path | 4,000 instructions per call against 2,500: one descriptor per record, flat subflow state, sealing at submission, cheaper grants. The four parts own their fields, but most methods are `Engine`'s, and the control plane runs on each engine. `has_separate_link`. The emulator is 2–10 µs late | [fast-path.md](fast-path.md) |
| Connections | The handshake in which the initiator speaks first, and its system calls off busy engines. `test_cold_start.py` fails, so `checker/run full` does. Recovery of 3,600 sessions. GRE and VRF are untested | [silent-connections.md](silent-connections.md) |
| Overload | The README's server under 60 senders, short calls on a 10 Mb/s link, refused long calls at 80% of 100 Mb/s, busy loops, and fallback | [overload.md](overload.md) |
| Latency at scale | 25 µs; three cores, 90% load, interrupt moderation and 100 Gb/s do not keep up; costs validated against `bench`; new workloads; fewer mechanisms | [steady-state-latency.md](steady-state-latency.md) |
| Client | CPU at 1,000 calls/s, with few busy peers and beside long messages. One dequeue for both back ends. The daemon's rates and shared schedule | [direct-endpoint.md](direct-endpoint.md) |
| Deployment | The packet device opens before readiness only with `--address`. A slow attach blocks the others. Dials after `setuid` use kernel TCP. Dial ports run out at a server's eighth restart behind a rule on recent 4-tuples. `tcp_only` accepts framing settings | [deployment.md](deployment.md) |
| Checks that are weaker than they were | The simulator's warm-up spreads address proofs over 40 ms instead of 10; the paused peer (d1229ea); two checks in [identity-faults.md](identity-faults.md) | |
| Not started | gRPC, C, Python, replicas and TLS; the runs on 100 and 1,000 machines; measuring the figures of `docs/performance.md` again on loss, capacity, services and eRPC | |

# What remains

The [known issues](../docs/known-issues.md) list the open bugs with their tests. Each bug, fixed or open, has a file in `bugs/`. This page has the rest.

## Remainders without a test

| Remainder | Evidence |
| --- | --- |
| A pair fell back at the end of an outage of 11 s, with the cause "connections from the dial ports get no answer", and then recovered | Once, in the [history check](../docs/guarantees.md#results); not traced |
| `test_block_of_a_full_mesh[after_a_pause]` took 1.27 s to fall back | Both cases, once, at a low priority on saturated cores; 0.2 s on idle ones |
| A client's successor that binds during its daemon's drain holds that drain for 5.3 to 5.6 s | A model-run test; not traced |
| Three checker tests [still need a core within milliseconds](bugs/intermittent-tests.md) | They can fail while processes of their own priority saturate the cores |
| On a slower machine, the rig refuses bursts of sends on eight cores although it keeps up | [4 of 5 runs](time-breakdown.md#after-the-steady-state-and-the-limit-on-a-busy-core); the limit that refuses is not traced |
| Sends are refused without a fault on starved cores | [Two history runs](bugs/path-mtu-fault-refuses-sends.md), and three `bench` tests at a load average of 89 on 32 cores |
| A small black-hole scenario fails when all seven ping ports hash onto the dead spine | 1 of 21 seeds |
| When one pair starts abruptly at the capacity of two engines, sends may be refused for 200 ms | [2 of 6 runs, and none of 9 with the previous balancer](stable-ownership.md#what-is-left) |

## Speed and features

| Part | Remaining | Details |
| --- | --- | --- |
| Regressions against 3d62bdc | Probably less utilization at 25 Gb/s. An armed probe socket makes the kernel clone each TCP packet to its address. Slower recovery after 200 senders overload a link | [start-up-backlog.md](start-up-backlog.md), [address-claims.md](address-claims.md) |
| Idle daemon | 100 idle clients take 1.5% of a core, against 0.8% at aa69945 and a target of 1%, probably for the checks of 33 listeners each. A killed client is reported after 6 ms (8 to 10 at aa69945), against a target of 5 | `checker/run benchmark -k "idle or killed"` |
| Data path | 3,700 instructions per call against 2,500: [one descriptor per record](steady-state.md#what-stands-in-the-way), sealing at submission, cheaper grants. The four parts own their fields, but most methods are `Engine`'s, and the control plane runs on each engine. `has_separate_link`. The emulator is 2–10 µs late | [fast-path.md](fast-path.md) |
| Connections | A handshake's system calls and signatures off busy engines, and dials admitted by completions. Any port for a flow. A setting for the lease. A short process that lives 20 ms instead of 200 | [handshake.md](handshake.md), [process-lifetime.md](process-lifetime.md) |
| Overload | The README's server under 60 senders, busy loops, and fallback | [overload.md](overload.md) |
| Latency at scale | 25 µs; three cores, 90% load, interrupt moderation and 100 Gb/s do not keep up; costs validated against `bench`; new workloads; fewer mechanisms | [steady-state-latency.md](steady-state-latency.md) |
| Client | The rig's full rate through tokio, of which [four workers carry half](endpoint-shards.md). CPU at 1,000 calls/s, with few busy peers and beside long messages. One dequeue for both back ends. The daemon's rates and shared schedule | [direct-endpoint.md](direct-endpoint.md) |
| Deployment | The packet device opens before readiness only with `--address`. `tcp_only` accepts framing settings | [deployment.md](deployment.md) |
| Loss recovery | Behind a firewall that queues out-of-order segments, 0.1% loss at 500,000 messages/s can still get a few sends refused (simulated) | [The cause](bugs/queueing-firewall-refuses-short-messages.md) |
| Not started | Python; the run on 1,000 machines; measuring the figures of `docs/performance.md` again on loss, capacity, slow simulated links, services and eRPC | |

## Changes that are in history and not applied

| Commits | Change | Why it is not applied |
| --- | --- | --- |
| 108d4d8 | Arbitration of the NIC between engines | The simulated short p99 falls from 30.8 to 26.0 µs, but four of six runs on the rig collapsed |

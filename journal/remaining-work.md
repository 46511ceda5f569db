# What remains

The [known issues](../README.md#known-issues) list the open bugs with their tests. Each bug, fixed or open, has a file in `bugs/`. This page has the rest.

## Remainders without a test

| Remainder | Evidence |
| --- | --- |
| `test_block_of_a_full_mesh[after_a_pause]` took 1.27 s to fall back | Both cases, once, at a low priority on saturated cores; 0.2 s on idle ones |
| The history check's `proxy_drains` reports RPCs that fail while all four targets restart at once | A gap in its rule; [seed 51](history-check-results.md#the-final-code) |
| 800 framed TLS client processes on one address and three cores fail to connect | Not traced, and the same before [the fix of handshake storms](handshake-storms.md). 300 framed ones and 800 with `tcp_only` pass |
| A NAT flush soon after a receiver's pause of 250 ms recovers in 405 to 428 ms, against 17 to 49 before | The cost of [delaying a flow's check](bugs/flow-pings-saturate-busy-host.md), whose delay has no cap. No send failed |
| A closed loop of 400 calls of 100 KB that hold 2 s of a timeout of 5 s is refused | [4 of 7 runs](bugs/overload-limit-misses-targets.md); not traced |
| The history scenario `paths` with `--tls --seed 116858` reports `unjustified_failure`: after a reconnection, with loss and one backend moved away, sends to a live backend fail as `unreachable` within 0.3 to 2 s | 3 of 3 runs, one of them at 40dbeae6. Not traced; it resembles [a draining backend](bugs/draining-backend-fails-live-backend.md) |
| The history check's `may_reach_closed_backend` excuses every undelivered `unreachable` at a load balancer while any backend is down | From a review. It should also require a dial |
| One `Poller` that is polled twice every 20 to 45 ms fails 0.4 to 5% of its calls as `unreachable` in a cold start to 12 peers at 60,000 to 100,000 calls/s | 10 of 10 runs on busy cores, also at 40dbeae6. Not traced. Since [the steps of a late pass](backlog-capacity.md), its median is 1.4 to 3.4 times as high at 40 to 45 ms |
| On a token bucket of 50 Mb/s without a stated rate, long messages raise the short p99 to 0.9 to 2.2 ms, against 0.3 to 0.55 at 40dbeae6 | The cost of [the estimate's recovery](stalls.md) |
| A reply to a cancelled call failed as `unreachable` instead of `cancelled` | One history run of `shards --tls`; its extra subflow had probably been retired |
| An early `Bind` among busy hosts made a reply time out 225 ms late in fault seed 376. That change was reverted, but the early `Bind` on slow networks may share the flaw | Not traced |
| `runs_lanmark_in_alternating_rounds` lost a round, and `test_service_without_its_daemon_fails_every_health_check` did not reattach within 5 s | Once each, beside other runs that created many namespaces; 60 repetitions of the second passed. [The RTNL lock](bugs/rtnl-queue-stalls-restarts.md) is the probable cause |
| A reply to a cancelled call can wait until the call's deadline, if an idle path closed in order and the caller then vanished | From reading |
| Three checker tests [still need a core within milliseconds](bugs/intermittent-tests.md) | They can fail while processes of their own priority saturate the cores |
| Sends may be refused without a fault on starved cores | [Two history runs](history-check-results.md#the-final-code) beside a build. Three `bench` tests at a load average of 89 on 32 cores, before [the rule on slowdowns](admission.md#a-slowdown-is-a-fault-first). Not repeated since |
| On a host that drops loopback packets and randomizes source ports, the first unanswered dial of a daemon's device leaves one half-open firewall entry | [The cause](bugs/attached-syn-reset-out-of-window.md). The test there skips that dial |
| A small black-hole scenario fails when all seven ping ports hash onto the dead spine | 2 of 35 seeds. The others recover in 20 to 25 ms against a bound of 25, so a change of timing can fail its test |
| Behind a queue of over about 300 ms, a pair can need over a second to recover from a fault | [From the timers](bugs/recovery-in-overload-is-late.md); no seed is known |
| When one pair starts abruptly at the capacity of two engines, sends may be refused for 200 ms | [2 of 6 runs, and none of 9 with the previous balancer](stable-ownership.md#what-is-left) |

## Speed and features

| Part | Remaining | Details |
| --- | --- | --- |
| Probes | An armed probe socket makes the kernel clone each TCP packet to its address | [address-claims.md](address-claims.md) |
| Idle daemon | 100 idle clients take over the target of 1% of a core, probably for the checks of their listeners. A killed client is reported after more than 5 ms | [daemon.md](../docs/daemon.md#cost) |
| Data path | 3,700 instructions per call against 2,500: [one descriptor per record](steady-state.md#what-stands-in-the-way), sealing at submission, cheaper grants. The four parts own their fields, but most methods are `Engine`'s, and the control plane runs on each engine. `has_separate_link`. The emulator is 2–10 µs late | [fast-path.md](fast-path.md) |
| Engines at full rate | The 2 µs step of the link's shared state, measured alone on the rig. A balancer that relieves an engine within its ring's capacity when a load starts. `key-value`, `--submit any` and four cores, which need less work per message | [shared-link-state.md](shared-link-state.md), [saturated-engine.md](saturated-engine.md#a-faster-balancer-at-the-start) |
| Connections | A handshake's system calls and signatures off busy engines, and dials admitted by completions. A new pair's call in 12 packets instead of 13. `ControlPlane` with methods of its own. A rig mode in which a loaded host restarts or gains its peers. A short process that lives 20 ms instead of 200 | [handshake.md](handshake.md), [process-lifetime.md](process-lifetime.md) |
| Overload | An overloaded engine with 199 peers drops 2,800 packets at its receive queue at 2.4 times its capacity, against a target of none (`overload`) | [admission.md](admission.md#marks-must-wait-for-a-lasting-overload) |
| Overload | With 200 senders of 64 KiB, the p99 a second after an overload is up to a sixth above its target (`deadlines`) | [admission.md](admission.md), [overload.md](overload.md) |
| Latency at scale | 25 µs; a dominant peer with TLS; a flush on 800 hosts; three cores, interrupt moderation and 100 Gb/s do not keep up; costs validated against `bench`; new workloads; fewer mechanisms | [steady-state-latency.md](steady-state-latency.md) |
| Client | The rig's full rate through tokio, of which [eight workers carry 80%](endpoint-shards.md). CPU at 1,000 calls/s, with few busy peers and beside long messages. One dequeue for both back ends. The daemon's rates and shared schedule | [direct-endpoint.md](direct-endpoint.md) |
| Deployment | The packet device opens before readiness only with `--address`. `tcp_only` accepts framing settings | [deployment.md](deployment.md) |
| Loss recovery | Behind a firewall that queues out-of-order segments, 0.1% loss at 500,000 messages/s can still get a few sends refused (simulated) | [The cause](bugs/queueing-firewall-refuses-short-messages.md) |
| gRPC | Twice HTTP/2's Flight rate, four times its unary calls, and proxies that add 200 µs. Long windows for a stream whose only short messages are its acknowledgments | [grpc-streams.md](grpc-streams.md#a-fourth-pass-traces-and-options-that-were-not-kept) |
| Thousands of peers | `tframe rate --peers 10000` is far slower than in f4fef28, also without flow pings, and calls can time out. With 5,000 peers, the first burst of pings can fill a run of 1 s | [The first cause](bugs/flow-pings-saturate-busy-host.md) |
| Not measured | A physical NIC; 1,000 machines. On the present code: several machines, `demo` without stalls, `bench --hosts`, the service benchmark's overloads, and eRPC | [earlier-figures.md](earlier-figures.md) |

## Changes that are in history and not applied

| Commits | Change | Why it is not applied |
| --- | --- | --- |
| 108d4d8 | Arbitration of the NIC between engines | The simulated short p99 falls from 30.8 to 26.0 µs, but four of six runs on the rig collapsed |

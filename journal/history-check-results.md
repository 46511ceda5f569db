# Results of the history check

The [check](outside-checker.md#the-history-check) is model-written, and so are these traces.

## The final code

These checks ran on 3df0995d, after the last change to the code, side by side on 22 cores. **None had a loss, duplicate, corruption, stale delivery or false outcome.**

| Check | Result |
| --- | --- |
| `checker/run history --seed 51`, and again with `--tls`: 41 runs of 21 scenarios, on three cores each | 38 have no report. All 49 planted violations were reported |
| `faults`, in both modes | 14,553 stalls, 27,305 failures and 13 late cancellations, from the first second on. A build and three simulations shared four of their six cores. With the same seed on other cores, both pass |
| `proxy_drains` | 34 RPCs failed, and 8 in a repetition. The proxies answered `unreachable` with delivery `no`. At each run's reported example, all four targets of that proxy were restarting, which the rule does not excuse. Seed 52 and the run with TLS pass |
| All 45 runs, with those four repetitions | 90.4 million sends and 8,079 faults |
| `checker/run soak --seed 51` | 5.2 million messages, 2,122 faults and no violation; at most 47 MiB and 76 descriptors |
| `tframe faults`, seeds 71,000,000 to 71,199,999: 40,000 with `--tls`, 20,000 with `--tls --forge` and 20,000 with traffic patterns | 2.3 million faults. Four seeds fail, as on 0910a548: [three late failures of replies](bugs/reply-timeout-is-imprecise.md), and [a recovery of 1.15 s](bugs/address-dial-recovers-late.md) |
| A superseded process that sends to other receivers | No stale delivery |
| Cancellations with reused tags on four engines | None hit a later send, in 12 million sends and 1,292 moves of peers |
| Programs of f4fef28: the code of its README and library guide, `scatter_gather` and its three pipe examples | All build unchanged. The first two ran; the pipe examples passed `test_faults.py` on 0910a548 |
| Its options, JSON fields, metrics, and configuration, network and trace files | None is missing or refused |
| Fleet records that 571d58f, 3d62bdc and f4fef28 wrote through a kill and a pause | Each merges to the same report as with its own release |

### What the check found before that

34 runs on the commits since 0910a548, 21 of them with the library's debug assertions, had no safety violation and no failed assertion. They found these:

| Scenario, seed | Report | Cause | Change |
| --- | --- | --- | --- |
| `faults`, 31 | 232 refusals, and about 3,000 that the rule excused | A log of each onset showed it. One send with a timeout of 357 ms would have expired in a draining backlog, and its refusal started an overload for every timeout up to 5 s. 122 of 129 onsets had no grown queue | f7e80c06; the rule is [stricter](outside-checker.md#the-history-check) |
| `daemons`, 41 | 20 refusals after an outage | Probably sends with short timeouts, which ended the samples and so cancelled the others' tolerance of a slowdown | 61a2d409 |
| `faults --tls`, 42 | 411 refusals after a peer's restart | Probably the rerouted backlog, which looked like growth on the successor's new flow | 8e3bebb4 |
| `shards`, 43 | 343 and 116 refusals in or after an outage | A regression of 61a2d409: one late receipt ended a sample, whose rate predicted an expiry | 738c0e31 |
| `paths`, 31 and 41 | Silences of 2.3 s after a link flap and a flush | One SYN that waited for ARP made the network count as slow for 5 s. A block 3 s after a flap then took 4.6 s to fall back, against 0.5 at f4fef28 | 5e758b58; `test_link_flap.py` |
| `fencing`, 42 | Silences of 2.0 s after a flush | The same rule, after a pause during a dial whose SYN-ACK was retransmitted | 7e246328 |
| `paths`, 41 | 17 `unreachable` failures | The rule: a redial through the load balancer reached a dead backend | The rule accepts that |
| `shards --tls`, 43 | 12 refusals of long sends during corruption | The rule: for an hour it accepted no long refusal, although the documents do in an overload | It judges both lengths alike |

A wrong guess: the silences came from a block that followed a flush. Fourteen such sequences all recovered in 0.6 s, and the earlier flap was the cause.

## The runs of 16b665e2 and e6877ed2

Both sets used seed 31, seven runs at once on three cores each, beside the fault simulator at idle priority. **No run had a loss, duplicate, corruption, stale delivery or false outcome.**
`paths`, `black_holes`, `rotations`, `stream_drains`, `proxy_drains` and `fencing_without_tokens` were in neither set.

| Commit | Runs | Sends; faults | Runs with reports |
| --- | --- | --- | --- |
| 16b665e2, while builds shared the cores | 21, ten with TLS | 40.5 million; 5,612 | 13. Twelve had 3 to 5,218 `backpressure` refusals without a fault. Five of those also stalled, and one had three late cancellations. `cancellations --tls` refused one send as `unreachable` after reconnects of its peer |
| e6877ed2, on quieter cores | 14, five with TLS; ten repeat a failed run above | 30.9 million; 2,987 | 3. `faults` and `shards` refused 64 and 40 short sends to one peer without a fault at either host. In `late_reads`, a server had no notice of a dead caller 1.6 s after its successor was ready; the reply was refused as `peer_restarted` |

The refusals have [since been traced](#what-the-check-found-before-that), and the late notice did not recur. The two `daemons` runs and `fencing --tls` were not repeated. `lossy_paths` met [a known issue](bugs/cut-off-backend-reported-restarted.md).

`checker/run soak` passed on 23596b01: 30 minutes, 5.2 million messages and 2,117 faults, with at most 46 MiB and 112 descriptors.

Runs on the commits between found these:

| Scenario, seed | Report | Cause | Change |
| --- | --- | --- | --- |
| `fencing_with_long_leases`, 27 | 59 `dequeued_after_supersession` | A bug: an engine lent messages to its `Handler` until it read another engine's report | Fixed in ec409519, with a test that forces the order. The seed then passed |
| `shards`, 27; `late_reads`, 28 | 17 and 48 refusals of sends over 1 KiB, just after outages | The rule predated the admission rule, which covers every length. Probably a refusal for a short timeout also refused longer ones | The rule accepts any length. 414498e7 separates the timeouts |
| `lossy_paths`, 22 | 1,014 `wrong_receiver` | Probably the injector: `conntrack --delete` can stop early, and the flow had no gap. Not reproduced | A dump now verifies the deletion. No recurrence in five runs with a load balancer on quiet cores |
| `faults` and `lossy_paths`, 21 | 4,811 stalls and 170 failures | Probably the cores, which the soak and other tests shared | Not repeated with that seed |

## The runs of 2fbfd76

These used 2fbfd76 and seed 11: all 20 scenarios, and 19 of them again with `--tls`, since `rotations` always has it. Ten ran at once, on
three cores each (one on two), beside the fault simulator and a CI run at lower priorities.

| Result | Runs |
| --- | --- |
| 77.1 million sends and 7,169 faults, with no loss, duplicate, corruption, stale delivery or false outcome | All 39 |
| No report of any rule, and no known issue | 37 |
| 17 and 10 calls failed although a live replica was untried. Refusals [had used up the retry budget](replica-set.md#tonic-and-the-proxy), which is fixed | `replicas`, in both modes |

Ten of those runs are repetitions with the same seed, and each was clean. Four first attempts had ended without a check, when a SIGHUP from
outside the test ended their processes. The other six ran on cores that other work was also using:

| First attempt | Reports |
| --- | --- |
| `daemons`, `daemons --tls`, `lossy_paths` | 11,583 to 112,379 stalls, 842 to 27,914 failures, and late cancellations. In the last two, [15 replies timed out early](bugs/reply-timeout-is-imprecise.md), which breaks a safety rule |
| `fencing`, `fencing --tls`, `late_reads --tls` | 1 to 6 stalls, and one late cancellation |

## Earlier runs

| Code | Runs | Result |
| --- | --- | --- |
| 956ec5d, on three cores that CI shared | 13, with over 17.6 million sends | No loss, duplicate, corruption, stale delivery or false outcome. Six had reports, which are traced below |
| 2061f5c to fef3fd4, on three cores | Over 30 | The same. The reports are below |

## Traced reports

A seed fixes the faults, so the old reports returned when their seeds were run again on cores that were 25 to 70% idle, except the stalls. The last four rows are from new seeds and scenarios.

| Scenario, seed | Report | Cause | Evidence | Change |
| --- | --- | --- | --- | --- |
| `overload`, 4 | 1,845 `delivered_after_successor_was_accepted` | The rule: it gave a default name a successor | The old rule flags 1,841 in the repetition, all from one default-named process | Such a process has no successor, and must never be superseded. No embedded process's message may be delivered over a lease after its exit |
| `faults`, 3 | 239 stalls of about 2 s | Too little CPU, [as before](history-check-stalls.md) | None in the repetition, or in three more seeds | None |
| `faults`, 3; `daemons`, 3 | 54 and 114 failures; 51 and 38 in the repetition | The rule: a sender that was paused through its receiver's restart read old receipts afterwards, which counted as evidence of the session | Each followed a pause of 2.8 s, and ended 0.33 s after it, when the sender accepted the successor | Evidence is the latest delivery whose outcome the sender has read. Dating each success by its own delivery had failed, because messages that reached the successor later counted too |
| `paths`, 4 | 87 failures; 124 in the repetition | [A bug](bugs/cut-off-backend-reported-restarted.md): a backend that is cut off is reported as restarted | Each followed a link flap at a backend | A known issue. With flow pings that seed has none, and seed 8 has one |
| `outages`, 3 | One pair fell back | [A known issue](bugs/two-rebindings-cause-fallback.md), by its timing | Flushes 0.63 and 0.75 s apart ended three flows in a row, in all three runs | The rule names that issue after three flushes in 3 s |
| `outages`, 8 | One pair fell back for 84 ms | [A bug](bugs/pause-in-handshake-causes-fallback.md): a pause outlasted the responder's handshake | A capture, and a test that forces it | Fixed |
| `faults`, 5 | 146 `backpressure` outcomes | The rule: an overload refusal is an outcome on an `Endpoint` | All were short sends during an injected loss | Accepted for short sends after a fault |
| `replicas`, 1 | 1,269 of 293,151 calls failed with a live replica untried | A bug, now fixed: a failed replica cost less than a live one with a latency tail, and used up the retry budget | One dead replica of four got 25 to 30% of the attempts | None in the same seed since a failed replica ranks last |
| `proxy_drains`, 1, with pauses | 26 RPCs failed | A proxy's attempts are fail-fast, so a target's pause of a second fails them | The status says `unreachable`, with delivery `unknown` | Documented. The scenario has only drains |

One rule had an allowance. An attached caller could get `timeout` for a reply that its daemon confirmed within 50 ms of the deadline,
which happened in 5 of 1.8 million sends. That was [a bug](bugs/attached-confirmed-replies-lost.md), and the allowance is deleted.

## The fault simulator

| Commit | Seeds | Failures |
| --- | --- | --- |
| e48db07 | 30,000,000 to 30,014,999 | 30013972, an error of the checker: it dated a reply by the pass in which it was read |
| cf4cad2 | 30,015,000 to 30,049,999 | 30025036: a reply timed out 184 ms before its call's deadline |
| 956ec5d | 30,050,000 to 30,102,999 | None |
| 5787cb6 | 30,103,000 to 30,119,999; 3,000 with TLS and 2,000 with traffic patterns | None |
| 8e111e3 | 30,120,000 to 30,127,999; 2,000 with TLS | None |
| 065620c | 30,128,000 to 30,131,999 | None |
| 2fbfd76 | 30,132,000 to 30,181,999; 10,000 with TLS and 5,000 with traffic patterns | 30132654, and 30173258 with TLS: [a reply's failure came about 130 and 94 ms after its call's deadline](bugs/reply-timeout-is-imprecise.md) |
| c807cc26, ca6b2c99 and a merge of later work | 27,400 from 50,000,100, in all modes | None |
| 16b665e2 | 51,000,000 to 51,049,999; 10,000 with TLS, 5,000 with forged headers and 5,000 with traffic patterns | None |
| e6877ed2 | 52,000,000 to 52,049,999 | 52016212 and 52022461: with a lowered path MTU, 22 and 2 sends are refused as `backpressure` needlessly. Both fail on 16b665e2 too. 23596b01 passes both. Not traced |

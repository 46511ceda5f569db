# Where the main job's time goes

The main job is 800 hosts at 80% of 25 Gb/s, each with 2 million short messages a second. That takes 6,400 cores and 800 such links, which were not
available. So it is measured in parts: all hosts at the full rate in virtual time, and one host at the full rate in wall-clock time on [the rig](rig.md).
The load is open-loop, so a run lasts as long as its schedule, and what can be late is each message and the final backlog.

## At 2061f5c

| | 800 hosts, simulated, four cores each | One host, wall-clock, eight cores |
|---|---|---|
| Command | `sim --hosts 800 --duration-ms 350 --warmup-ms 250 --seed 7331`, one run | `bench --peers 799 --attach vhost --cores 8 --duration-ms 6000`, three runs on AMD Zen 3 |
| Messages | 560,608,712; none refused or failed | 24 million a run; 80 refused in one |
| **Short p99; its limit** | **35.6 µs; 12.0** | **155, 182 and 245 µs; 37 to 56** |
| How the limit is counted | The same short messages with no protocol, CPU cost or long message | The p99 at 1% load in the same run, which the virtual machine's timer interrupts set |
| Short p50 | 18.6 µs | 36, 36 and 46 µs; the wire takes 10.8 |
| Short p99 of half of the hosts; 90%; the last | 35.1; 37.9; 78.3 µs | One host |
| Traffic: half of the hosts had finished; 90%; the last | 355.2; 364.5; 392.7 ms. The long tail is 28 ms | |
| Its limit | 351.4 ms: the schedule, and 4 MiB alone on a link | |
| Computing | 3.06 of 4 cores; the busiest core 91% | Input 52-54%, output 27-29%, submission 10%, application 7%, idle 2.5% |
| Least computing | About 0.9 cores: the device, copies and checksums | The same |
| Sending; disk | The links are 80% busy; none | The same |
| A typical short message waits for | NIC 1.3 µs, downlink 1.0, sender's core 1.0, receiver's core 0.7, uplink and spine 0.3 | Host 12 to 19 µs, link queues 10 to 13, peers and rig 3 |
| The slowest 1% wait for | Each stage's p99: sender's core 12.4 µs, downlink 9.5, receiver's core 7.8, uplink 7.7, spine 7.8, NIC 5.2 | Near the p99: receive ring and input 70 to 126 µs, late submission 16 to 36, output 14 to 26, link queues 26 to 32, peers and rig 18 to 27 |
| Why the last were last | Shortest-first order: a message of 2 to 4 MiB takes 12.6 ms at the median and 67 at the p99. The worst receiver's p99 is not attributed | A queue at one core. Input phases of over 20 µs fill 11 to 19% of the time, and timer interrupts 1.4 to 2% |

A busy share on the rig is no measure of spare capacity, because a core with time to spare runs smaller batches. Six cores saturate.

So the hosts are busy, and each must be given less to do: no forwarding between engines, fewer instructions, and shorter passes. The links' queues come second.

## After flow rules and paced grants

The rig ran 2fbfd76 or b601af6, which have the same product code, for 10 s. Its column has the four best runs, of which one refused sends; `docs/performance.md` has all ten. The simulated column has the same command as above.

| | 800 hosts, simulated | One host, wall-clock, eight cores |
|---|---|---|
| **Short p99; its limit** | **31.4 µs; 12.0** | **92, 98, 143 and 144 µs; 46 to 83** |
| Short p50 | 17.7 µs | 19 to 26 µs |
| Short p99 of half of the hosts; 90%; the last | 31.1; 32.5; 34.8 µs | One host |
| Traffic: half; 90%; the last | 353.3; 356.5; 364.3 ms, against a limit of 351.4. The long tail is 8 ms | |
| Computing | 2.96 of 4 cores; the busiest core 87% | Input 52%, output 32%, submission 9%, application 8%, idle 1 to 2% (two runs) |
| A typical short message waits for | Downlink 1.2 µs, NIC 0.9, sender's core 0.9, receiver's core 0.6, uplink and spine 0.3 | Host 5 to 10 µs, link queues 2 to 4, peers and rig 2 to 3 |
| The slowest 1% wait for | Each stage's p99: downlink 11.4 µs, uplink 7.7, spine 7.4, sender's core 7.4, receiver's core 4.8, NIC 3.2 | Near the p99: receive ring and input 32 to 72 µs, late submission 14 to 20, output 9 to 16, link queues 6 to 8, peers and rig 20 to 29 |
| Why the last were last | The longest messages, by shortest-first order | In the runs that fail, one core is up to a second late while the median stays under 40 µs |

Alternated with 2061f5c on a disturbed machine, five runs each:

| | Eight cores: held | Short p50, µs | Short p99, µs | Refused | Six cores, 4 s: utilization |
|---|---|---|---|---|---|
| 2061f5c | 1 | 90, 48, 68, 50, 52 | 5,133,828; 352; 4,009,755; 811; 471 | 364,534; 0; 276,466; 98; 251 | 0.32, 0.69, 0.53, 0.74, 0.55 |
| b601af6 | 3 | 38, 32, 20, 30, 19 | Infinite; 1,638; 92; 408; 98 | 1,056,944; 58,728; 0; 0; 0 | 0.81, 0.52, 0.79, 0.69, 0.70 |

No run on six cores held. `rate --device dpdk` had a median of 1.11 million calls a second against 1.26 for f4fef28, in ten alternated runs each.

**What stands in the way.** The host's work: about 4,300 instructions per call in a flat profile of cache misses, which is over six cores against a limit of 0.9. An engine that falls behind then
[does not recover by itself](saturated-engine.md#what-stands-in-the-way). The links' queues no longer matter. These machines' own p99 of 46 µs and more leaves no room for a target of 50.

## After the steady state and the limit on a busy core

The rig ran e6877ed2 for 10 s, five times on each of two Zen 3 machines. The simulator ran 1e15795c with `--engines 6`.

| | 800 hosts, simulated | Eight cores, machine A | Six cores, machine A | Eight cores, machine B |
|---|---|---|---|---|
| Held | Yes | 5 of 5 | 5 of 5 | 1 of 5 |
| **Short p99; its limit** | **30.6 µs; 12.0** | **73 to 99; 36 to 69** | **92 to 112; 37 to 57** | **105 to 243; 44 to 55** |
| Short p99 of half of the hosts; 90%; the last | 30.2; 32.3; 35.6 | | | |
| Traffic: half; 90%; the last | 352.6; 355.1; 361.5 ms, against 351.4 | | | |
| Computing | 3.35 of 6 cores | Input 45-49%, output 27-30, submission 7-8, application 7, idle 5-15 | 51-54, 31-33, 9, 9, 0-1 | 49-53, 28-31, 8-9, 7-9, 2-7 |
| The slowest 1% wait for | Each stage's p99: downlink 11.3 µs, uplink 9.1, spine 8.7, NIC 3.5, the cores 3.4 and 2.7 | Near the p99: ring and input 12-27 µs, late submission 12-16, output 6-12, link queues 4-7, peers and rig 26-30 | 28-51, 14-18, 10-12, 6-8, 18-23 | 31-167, 16-31, 12-22, 8-11, 27-76 |

Machine B's six cores held no run, and its five cores delivered 0.46, where a third machine's had held one run of three with earlier code. So these guests differ by more than the margin.

**What stands in the way.** On machine A, a third of the p99 is the rig's own threads, which the same timer interrupts stall, and 11 µs is the wire. The host has 30 to 55 µs, at 3,660 instructions per call.
On machine B, eight cores keep up, but three of the four failed runs refused 8,000 to 22,000 sends within one interval, mostly in the host. A stall that reaches `short_messages_per_peer` for the hottest peer would fit; it is not traced.
In the simulator the cores no longer matter, and the switches' queues set the p99.

Against f4fef28, in four alternated runs:

| | f4fef28 | e6877ed2 |
|---|---|---|
| `demo --link-gbps 1`, short p99, µs | 272, 274, 276, 274 | 251, 268, 248, 244 |
| `rate --device dpdk`, million calls/s | 1.28, 1.06, 0.89, 1.25 | 1.33, 1.25, 1.26, 1.28 |
| `rate`, thousand calls/s | 201, 221, 247, 279 | 241, 280, 244, 251 |
| `bench --hosts 4 --attach vhost --link-gbps 10 --cores 3`, short p99, µs; utilization | 129, 217, 140, 113; 0.785 to 0.788 | 124, 121, 216, 165; 0.775 to 0.786 |
| `sim --hosts 32`, p99 of the first 60 ms, µs, one run | 27.4 | 24.3 |

## After the higher limits

The rig ran 3df0995d for 10 s, five times on each of two Zen 3 machines; `docs/performance.md` has all twenty runs. Only three had no time taken by the hypervisor, and the first two columns are those.

| | Eight cores, two quiet runs | Six cores, one quiet run | Eight cores, four runs that held with 0.3 to 1.0% suspended |
|---|---|---|---|
| **Short p99; the idle p99** | **84, 84; 49, 45** | **133; 46** | **149 to 1,237; 52 to 741** |
| Short p50 | 19.5, 19.3 | 28.0 | 23 to 25 |
| Computing | Input 50-51%, output 26, submission 8, application 7, idle 9 | 58, 29, 10, 10, 0 | 53-54, 28, 9-10, 8-9, 1-2 |
| A typical message waits for | Host 4 µs, link queues 2, peers and rig 3 | 11, 3, 3 | 7-8, 2-3, 4 |
| Near the p99 | Ring and input 17-18 µs, late submission 11-13, output 7-8, link queues 5-6, peers and rig 30-33 | 74, 15, 10, 8, 20 | 42-325, 18-140, 16-81, 11-187, 75-573 |

The sampled shares can add up to over 100%.

**What stands in the way.** The quiet p99 has not changed, and neither has the rig's part of it: it is [the guests' timer tick](rig.md#the-rigs-part-of-the-tail). Eight cores now hold while the hypervisor takes 1% on one machine, and failed at 0.8% and more on the other.
Six cores are saturated even on a quiet machine, so any neighbour overloads them. Most refusals are now by the admission rule, and last for most of a run.

Three alternated runs on machine B, which other guests disturbed throughout. So they do not show whether this code is slower than f4fef28. The last column is one pair on a quiet machine, with the code of half an hour earlier.

| | f4fef28 | 3df0995d | Quiet: f4fef28; new |
|---|---|---|---|
| `demo --link-gbps 1`, short p99, µs | 276, 1,450, 987 | 251, 2,589, 1,384 | 268; 244 |
| `rate`, thousand calls/s | 243, 124, 98 | 208, 167, 171 | 244; 278 |
| `rate --device dpdk`, million calls/s | 0.98, 0.66, 0.85 | 0.75, 0.80, 0.76 | 0.92; 1.43 |
| `bench --hosts 4 --attach vhost --link-gbps 10 --cores 3`, short p99, µs | 2,261, 33,554, infinite | 148, infinite, 38,535 | 157; 108 |
| Its utilization | 0.79, 0.71, 0.69 | 0.75, 0.52, 0.63 | 0.78; 0.78 |
| `sim --hosts 32`, p99 of the first 60 ms, µs, one run | 27.4 | 24.2 | |
| `rate --device dpdk --cores 4`, million calls/s | | 3.1, 3.1, 3.3 | |
| `rate --device dpdk --peers 6 --size 4194304`, Gb/s | | 22, 19, 20 | |

**Tuned eRPC** (`de83dab3`, [as before](dpdk-device.md#against-erpc)) made 1.71, 1.42 and 1.64 million calls a second after each of those rounds, which is twice this code's rate. It had the same virtio back end, 800 sessions to four servers,
200 to 1,000 bytes each way, and verified every reply. Its DPDK memory did not get huge pages. Its switch copies frames directly between the ports, whereas `rate` passes them through a ring.

### A third machine, alternated with 0910a548

10 s runs, five of each, in this order. Other guests disturbed the first two rounds, and the third run of 0910a548 on eight cores. The later code also has the rig's own changes, so the gain is not the host's alone.

| | Held | Short p99, µs | Idle p99, µs | Refused, thousands |
|---|---|---|---|---|
| 0910a548, eight cores | The fourth | 35,914; 641,729; 106,955; 73; 90 | 250; 42; 2,900; 43; 35 | 5, 264, 361, 0, 20 |
| 3df0995d's code, eight cores | All | 1,769; 2,523; 72; 64; 64 | 379; 3,195; 40; 35; 34 | 0 |
| 0910a548, six cores | All but the second | 467; infinite; 119; 89; 87 | 150; 1,769; 2,621; 41; 37 | 0; 3,836; 0; 0; 0 |
| 3df0995d's code, six cores | The last three | Infinite; infinite; 75; 70; 71 | 170; 39; 42; 35; 35 | 364; 1,552; 0; 0; 0 |

## The hard cases

The rig ran 40dbeae6, which has the bug fixes but none of the work on speed, alternately with df9392de: five runs of 5 s each on one quiet Zen 3 machine. The schedule sets a run's duration, so the limit is that of the latency:
the p99 at 1% load in the same run. The host is one machine, and uses no disk.

| | Eight cores, before | After | Six cores, before | After |
|---|---|---|---|---|
| Held | 5 | 5 | 4 | 5 |
| **Short p99, µs** | **69, 78, 68, 74, 79** | **72, 82, 78, 68, 108** | **90, 88, 71, 514, 106** | **75, 80, 87, 133, 75** |
| Its limit | 33 to 36 | 29 to 47 | 32 to 41 | 34 to 41 |
| Short p50; the wire takes 11 | 16 to 18 | 16 to 22 | 17 to 27 | 18 to 27 |
| Input, % of the time | 41-47 | 44-52 | 51-56 | 51-56 |
| Output; submission; idle | 22-26; 7-8; 13-24 | 22-27; 7-9; 6-20 | 27-29; 8-10; 0-6 | 27-30; 8-10; 0-4 |
| Near the p99, µs: ring and input | 12-16 | 11-26 | 16-332 | 16-86 |
| Late submission; output | 9-13; 4-7 | 10-18; 5-13 | 10-74; 6-32 | 12-14; 7-8 |
| Link queues; peers and rig | 4-5; 27-30 | 4-7; 26-37 | 4-8; 21-83 | 4-6; 14-28 |

**The easy case has not changed.** The slowest messages wait for the guests' timer tick, in the host and in the rig's own threads alike. The wire and the rig alone take 37 to 48 µs of that p99, against a target of 50 to 70.
`rate --device dpdk` has not changed either: 1.17 to 1.54 million calls a second before, and 1.24 to 1.43 after. The gains are in the cases with a backlog:

| Case | Before | After | Target | What stands in the way |
|---|---|---|---|---|
| Six cores | Above | Twice the idle p99 in two runs | In four | No idle time |
| `--submit any` | Held 4; 194, 162, 92, ∞, 196 µs | Held 5; 111, 117, 106, 164, 104 | Twice the idle p99, in no run | [Hand-offs](handoff-rings.md) cost about two cores |
| `--tls` | Held 3; 362, 126, 87, 194, 99 | Held 5; 102, 106, 110, 224, 99 | The same | [AES-GCM](sealed-records.md): with a copy in its place, 83 to 90 µs against 164 to 264 |
| Longest pass, ms: eight cores | 6.0, 2.2, 1.1, 2.2, 1.8 | 1.3, 0.7, 3.4, 0.7, 14.4 | 1 | These include suspensions. With all of a slice's subtracted, one run after the changes exceeds 1 ms |
| Six cores | 6.4, 0.9, 1.5, 3.8, 0.8 | 0.7, 0.6, 0.5, 0.9, 2.9 | 1 | |
| `--submit any` | 15, 18, 27, 34, 39 | 1.9, 3.6, 1.6, 2.2, 1.8 | 1 | The load's start has 6,300 to 8,000 page faults |
| `key-value` at 1.5 times the capacity of six cores: share of that capacity's bytes | 0.66, 0.71, 0.51, 0.47, 0.60 | 0.75, 0.73, 0.98, 0.62, 0.77 | 0.9 | [Short messages take the core](backlog-capacity.md). In messages, an earlier series had 1.0 to 1.26 |
| Its longest pass, ms | 108, 89, 9, 14, 61 | 4.9, 14.5, 3.4, 9.1, 4.4 | 1 | |
| Its refusals, thousands | 2,483; 3,107; 1,074; 1,469; 3,888 | 224; 362; 221; 1,505; 253 | The excess | The host's own sends run 1.3 to 3.4 s late instead |
| tokio on 16 cores: utilization | 0.45, 0.69, 0.79, 0.39, 0.83 | 0.83, 0.82, 0.61, 0.64, 0.84 | Holds at 150 µs; no run holds | [8 µs of a worker](endpoint-shards.md) per call and request. 20 Gb/s holds in all five |
| `--stall-ms 100` | Held 3 of 3, on another machine | Held 5 | No refusal | |

That capacity is taken as 80% of 18 Gb/s, at which three runs delivered their messages' full rate but refused 2,300 to 25,000 sends.
The ranges overlap in every row of latency or utilization, so only the passes of `--submit any` show a gain beyond doubt.

The machines differ by as much as the commits. These are three runs each, on three other machines:

| Short p99, µs | 40dbeae6 | 3aa94a45, with five changes of the shards | b2594894 |
|---|---|---|---|
| Eight cores | 721, 92, 112 | | |
| Six cores | 160, 180, and one that refused 197,993 | 135, 90, and one that refused 5,236 | 128, 91, 90 |
| `--submit any` | 1,540, and two that refused 236,344 and 2,331,907 | 137, 276, 182 | 129, 196, 153 |
| `--tls` | 254, 253, 248 | | 150, 215, and one that refused 16,213 |
| tokio: utilization | 0.28, 0.23, 0.36 | 0.76, 0.74, 0.72 | 0.55, 0.54, 0.64, under `perf` |

| 800 hosts, simulated, six cores each, f55bc00a | One run of the first command above, with `--engines 6` |
|---|---|
| Messages | 560,608,712; none refused or failed |
| **Short p99; its limit** | **29.3 µs; 12.0**, against 29.4 to 30.6 before. The p50 is 17.3 |
| Short p99 of half of the hosts; 90%; the last | 29.1; 30.3; 34.6 µs |
| Traffic: half; 90%; the last | 353.2; 356.4; 365.2 ms, against a limit of 351.4. The long tail is 9 ms |
| Computing | 3.37 of 6 cores; the busiest core 71%. The waits by stage were not traced again |

Each change's gain by itself is with its decision: [backlogs](backlog-capacity.md), [hand-offs](handoff-rings.md), [shards](endpoint-shards.md), [sealing](sealed-records.md), [stalls](stalls.md),
[sparse pairs](sparse-pairs.md) and [a dominant peer](dominant-peer.md). The run on 500 machines was not repeated, because sparse pairs still miss their targets on one.

## On 500 machines

One machine cannot show whether separate kernels connect from cold and carry `lanmark`, up to which rate, and why the last of them are last. **800 machines were refused, and 500
was the limit.** Each had one AMD Zen 4 core, on a tunnelled network with an MTU of 1,500 and an idle round trip of 1 to 4 ms. The tunnel runs on that core, so these rates are a
thousandth of the main job's and say nothing about 50 µs. Five machines had broken links to some of the others. Each column is one run of

```sh
benchmarks/fleet_breakdown.py record DIRECTORY tframe fleet run --workload lanmark --workload-gbps G --duration-s 8 --warm-up-s 3 --timeout-ms 3000 ...
```

from no connections, with G from 0.00625 to 0.1. The code had paced grants, path replacement and the first form of the [new handshake](handshake.md). The baseline's calls exclude the warm-up, and ours do not.

| Calls per second and machine | 250 | 1,000 | 1,000 with TLS | 4,000 | `tcp-tuned`, 1,000 | `tcp-tuned`, 4,000 |
|---|---|---|---|---|---|---|
| Calls | 993,633 | 3,880,195 | 3,694,589 | 13,082,282 | 2,499,091 | 9,774,532 |
| **Failed** | 0.4% | **2.9%** | **8.5%** | 7.9% | **0.2%** | 1.8% |
| Session ends that used TCP, of about 250,000 | 6,137 | 52,842 | 113,794 | 100,984 | | |
| Short round trip, ms: p1, which is the limit | 1.1 | 1.6 | 2.1 | 93 | 1.1 | 33 |
| p50; p99 | 3.9; 742 | 30; infinite | 63; infinite | 2,388; infinite | 3.6; 340 | 371; infinite |
| Start-up: the first second's short calls had ended on half of the machines; 90%; the last, s. The limit is 1.0 | 1.3; 2.6; 4.3 | 4.0; 4.0; 6.8 | 4.0; 4.9; 9.2 | 4.2; 4.8; 7.7 | | |
| Traffic: the last outcome on half; 90%; the last, s. The limit is 8.0 | 9.5; 10.9; 11.1 | 10.9; 11.0; 12.1 | 11.0; 11.0; 13.1 | 12.0; 12.1; 12.3 | | |
| The best 90% of the machines, % of the core: computing | 5 | 5 | 7 | 4 | 3 | 2 |
| Sending and receiving, in the kernel | 6 | 6 | 6 | 7 | 5 | 5 |
| Other programs, which is the tunnel | 31 | 50 | 50 | 53 | 45 | 56 |
| Taken by the hypervisor | 10 | 29 | 31 | 36 | 13 | 36 |
| Disk | 0 | 0 | 0 | 0 | 0 | 0 |
| Idle, waiting for the schedule or for replies | 48 | 10 | 7 | 0 | 35 | 1 |
| Beside those: the transport was ready, and waited for the core | 23 | 55 | 63 | 93 | 30 | 81 |

At 2061f5c, on the same machines, 0.3% and 2.7% failed at 250 and 1,000 calls a second, and 4,086 and 32,174 session ends used TCP. So the new handshake did not help here, and falls back more often.

**Why the last were last.** At 250 calls a second they were slower machines: the hypervisor took 10% from the best 90%, 16% from the others and 42% from the last. Five machines received 19% of the slow calls.
From 1,000 on, every machine waited for a call's timeout of 3 s, so the tail is failures and not speed.

**What binds.** The tunnel, whose cost is per packet, and stalls of 100 to 400 ms. This is traffic that tframe handles badly, and worse than TCP. A stall during a handshake reads as a middlebox:
of the logged causes, 214 were "the framed handshake is slow and gets no answer" and 74 "kernel TCP passes". Each fallback and each recovery is another connection, which adds load. At 1,000 calls a second an endpoint sent
346 SYNs for 250 dials and 27,000 packets for 7,800 calls. A quarter of the failures are `unreachable`, after unanswered dials that TCP would have repeated until the timeout.

**Promises.** A further run of 14 s at 500 calls a second had TLS, five kills with restarts and five pauses of 2 s. `tframe fleet merge` and the outside checker found no loss, duplicate, corruption, stale delivery or false
outcome in its 3,364,391 calls, of which 4.5% failed. **Both report 293 outcomes that came over 1 s after their timeout**, on two machines whose loop stood for 150 to 400 ms at a time for several seconds. The cause was
[a limit on the timers of a pass](bugs/late-poll-reports-few-timeouts.md). The other runs' records were not checked.

## On 500 machines again

**Question.** Do late timers and timeouts that ignore a slow network explain the failures and fallbacks above, and does the lease explain the rest? 48 stalling processes on one machine reproduced only a part of them.

c11df593 has both fixes, and flows on any port. The machines and the commands were as above, with one run for each column. The hypervisor took 13 to 31% of a core, and more during our phases than during the baseline's.

| Calls per second and machine | 250 | 1,000 | 1,000, `lease_ms = 1500` | 1,000 with TLS | `tcp-tuned`, 250 | `tcp-tuned`, 1,000 |
|---|---|---|---|---|---|---|
| Calls | 992,686 | 3,939,451 | 3,951,718 | 3,903,897 | 625,866 | 2,497,595 |
| **Failed**; before | 0.23%; 0.4 | **1.3%**; 2.9 | 0.25% | **4.0%**; 8.5 | 0 | **10 calls** |
| Session ends that used TCP; before | 4; 6,137 | 483; 52,842 | 237 | 62; 113,794 | | |
| Short round trip, ms: p50; p99 | 6.3; 422 | 33; infinite | 20; 921 | 51; infinite | 3.3; 78 | 5.3; 371 |
| Last outcome on half of the machines; 90%; the last, s. The limit is 8.0 | 8.3; 9.3; 10.8 | 10.8; 11.0; 11.3 | 8.4; 8.7; 9.2 | 10.9; 11.0; 11.9 | | |

The baseline's calls again exclude the first 3 s, which are the cold start, so its failures are not comparable in full.

**Answer.** The needless fallbacks are gone, and the lease causes four fifths of the remaining failures: a message is not delivered while its round trip exceeds 300 ms. The latency is still
several times TCP's, and the tunnel's cost is per packet: an endpoint sent 2.4 segments for each message.

**Promises.** With TLS, five kills with restarts and five pauses of 2 s, `tframe fleet merge` found no broken promise in 2,962,952 calls, and no late outcome. 0.9% failed. An incast of 200 senders
with TLS failed none of 1,600 calls. Partitions were not run.

# Fleet runs

All figures are wall-clock, from `tframe fleet` on virtual machines on a tunnelled layer-3 network
with MTU 1,500. A round trip takes about 2 ms. The tunnel runs on the machines' own cores and
carries a few hundred Mb/s per machine. Speeds vary between runs, and processors by up to a factor
of 2 between machines. Absolute latency here says nothing about the 50 µs target.

One run on 1,000 machines was started and its records were lost, so nothing is claimed for it. The
records and figures of earlier runs on 16 and 100 machines were lost too. The largest run with
records has 205 machines, and is the only one whose 200 incast senders are distinct machines.

Latency cells are round trips in ms, as p50 / p99. Each row is one run, and p99 varies by 30% or
more between runs. Machines have two cores; of the 205, all but the incast's receiver have one.
[fleet-tuning.md](fleet-tuning.md) has the
changes that these runs led to, and repeated comparisons.

## Without faults

`tframe fleet merge` and the outside checker found no broken promise in any of these runs.

| Machines | Workload | Calls | Stayed framed | Short, framed | Short, `tcp-tuned` | Long, framed | Long, `tcp-tuned` |
|---|---|---|---|---|---|---|---|
| 16 | Dense | 192,749 | 100% | 2.7 / 10.3 | 2.5 / 11.7 | 7.5 / 106 | 7.8 / 148 |
| 16 | Sparse | 153,471 | 100% | 2.8 / 11.0 | 2.9 / 12.2 | 8.3 / 131 | 10.0 / 172 |
| 16 | Incast | 55,953 | 100% | 3.6 / 19.6 | 3.1 / 15.7 | 31 / 104 | 36 / 87 |
| 16 | Emulator | 153,534 | 99.24% | 3.9 / 35.1 | 2.9 / 15.9 | 14.5 / 276 | 11.7 / 117 |
| 100 | Mesh | 1,000,315 | 100% | 3.4 / 19.2 | 3.5 / 21.5 | 10.2 / 120 | 10.8 / 127 |
| 100 | Incast | 804,885 | 100% | 2.3 / 9.3 | 2.1 / 9.4 | 110 / 354 | 175 / 283 |
| 100 | Emulator | 639,271 | 100% | 2.6 / 10.3 | 2.5 / 11.1 | 8.5 / 109 | 8.6 / 97 |
| 205 | Mesh and incast | 822,233 | 100% | 2.0 / 16.1 | 2.0 / 13.3 | 4.4 / 165 | 4.5 / 270 |

| Machines | Workload | Options |
|---|---|---|
| 16 | All | `--duration-s 12 --timeout-ms 2000` |
| | Dense | `--rate 1000` |
| | Sparse | `--endpoints 8 --rate 100` |
| | Incast | `--endpoints 14 --rate 20 --long-share 0 --incast-senders 200` |
| | Emulator | `--endpoints 4 --rate 200 --emulator` |
| 100 | All | `--duration-s 20 --timeout-ms 3000` |
| | Mesh | `--endpoints 10 --rate 50` |
| | Incast | `--endpoints 10 --rate 40 --fan-out 50 --long-share 0 --incast-senders 200` |
| | Emulator | `--endpoints 4 --rate 80 --fan-out 100 --emulator` |
| 205 | Mesh and incast | `--duration-s 20 --timeout-ms 3000 --rate 200 --max-long-bytes 65536 --incast-senders 200` |

- The sparse row is a favourable run: in three others framed was 10% to 16% slower at short p99, and
  16% to 36% at long p99.
- In the 16-machine emulator run, calls between one pair of machines stopped for about 1 s, which is
  the likely cause of its 29 fallbacks. All recovered.
- In the mesh run, the tunnel was down between three pairs of machines, and 436 measured calls failed
  in each phase. Every call of the other runs got its reply.
- The first mesh run gave `tcp-tuned` a short p99 of 397 ms against 22 ms framed. That was a defect of
  the baseline: it chose its port at `bind`, which is slow with thousands of connections. The row is
  the repeat with `IP_BIND_ADDRESS_NO_PORT`. The other runs on 16 and 100 machines precede that fix
  and have under half as many connections per machine.
- The incast runs on 16 and 100 machines precede the division of the tolerated variation, which lowered their long p99.

The first 16-machine runs, before any change, were checked by `tframe fleet merge` only. Every call
got its reply and every session stayed framed.

| Workload | Short, framed | Short, `tcp-tuned` | Long, framed | Long, `tcp-tuned` |
|---|---|---|---|---|
| Dense | 2.1 / 9.8 | 1.9 / 7.9 | 6.0 / 124 | 5.8 / 91 |
| Sparse | 4.4 / 23.4 | 2.9 / 22.9 | 11.0 / 232 | 11.1 / 147 |
| Incast | 6.9 / 27.5 | 3.6 / 21.0 | 95 / 183 | 88 / 161 |
| Emulator | 5.8 / 51.7 | 4.3 / 24.8 | 18.0 / 303 | 16.9 / 193 |

## With faults

All-to-all traffic and the incast run together, with `--duration-s 30 --timeout-ms 3000`. At the same
times in each phase, two machines (one of them the incast's receiver) were killed and restarted
after 1 to 1.5 s; one was paused for 4 s; two or three were partitioned for 2 s; and one lost its
outgoing packets for 2 s. Neither checker found a broken promise.

| Run | Options | Calls | Stayed framed | Session ends left on TCP |
|---|---|---|---|---|
| 16 | `--endpoints 14 --rate 40 --incast-senders 200` | 269,921 | 91.55% | 3 of 52,554 |
| 100 | `--endpoints 10 --rate 40 --fan-out 200 --incast-senders 200` | 1,202,932 | 98.32% | 35 of 361,452 |
| 100, emulator | `--endpoints 4 --rate 60 --fan-out 100 --incast-senders 200 --emulator` | 723,448 | 97.60% | 6 of 72,142 |
| 205 | `--rate 200 --max-long-bytes 65536 --incast-senders 200` | 1,233,474 | 97.26% | 0 of 42,227 |

Cells are p50 / p99 / p99 of the calls that got a reply. A failed call counts as infinite.

| Run | Transport | Short, failed | Short | Long, failed | Long |
|---|---|---|---|---|---|
| 16 | Framed | 2.35% | 3.6 / ∞ / 2,146 | 3.9% | 26 / ∞ / 1,884 |
| | `tcp-tuned` | 2.04% | 3.2 / ∞ / 1,745 | 6.7% | 33 / ∞ / 1,524 |
| 100 | Framed | 0.75% | 2.5 / 2,114 / 106 | 3.6% | 18 / ∞ / 893 |
| | `tcp-tuned` | 0.35% | 2.4 / 133 / 38 | 3.8% | 20 / ∞ / 305 |
| 100, emulator | Framed | 0.36% | 2.9 / 979 / 195 | 2.3% | 30 / ∞ / 1,688 |
| | `tcp-tuned` | 0.62% | 2.8 / 1,098 / 52 | 8.3% | 47 / ∞ / 253 |
| 205 | Framed | 0.21% | 2.0 / 37 / 29 | 3.0% | 4.4 / ∞ / 418 |
| | `tcp-tuned` | 0.12% | 2.0 / 23 / 20 | 3.0% | 4.4 / ∞ / 375 |

On 205 machines a partition took 1.3 to 2.8 s to reach every machine, so its length differed between
the phases.

In the direct 100-machine run the one-way loss began just as the traffic ended. Framed loses that run
for two reasons:

- After the partition healed, the three machines took up to 3 s to restore their flows. Each has 3,600
  sessions on two cores and redials from both sides, while kernel TCP keeps its connections.
- A killed process sends no FIN on a flow. A caller learns of the restart from its next call, which
  fails with `peer_restarted`: 1,398 calls, up to 6 s after the restart.

## With the kernel's handshake

100 machines with two cores, `--endpoints 10 --duration-s 20 --timeout-ms 3000 --baseline-first`.
`tframe fleet merge` found no broken promise. **Framed is worse than `tcp-tuned` in these runs, and
much worse than the mesh row above**, which ran on other machines. Cells are short calls in each
phase: the failed share, and the p99 of replied calls in ms.

| Run | Framed | `tcp-tuned` |
|---|---|---|
| `--rate 50 --rounds 3`, commit `0a4d7d5`, all phases | 47%, 2,884 | 0.04%, 36 |
| The same with the adaptive dial limit | 15%, 2,769; 0%, 141; 16%, 2,753 | 0.02%, 32; 0%, 23; 0.33%, 1,212 |
| `--rate 40 --fan-out 200 --rounds 2`, that limit, faults | 1.6%, 232; 1.5%, 346 | 0.42%, 84; 1.4%, 39 |

In each phase with faults, two machines were killed and restarted after 1 s, two were paused for 4 s
and 1 s, and three were partitioned for 2 s. The last `tcp-tuned` phase's partition took 2 s longer to heal.

Every phase starts with no connections, so the mesh opens up to 500 pairs a second from each machine.
A machine then sent about 12,000 packets a second, 24 per call, and had almost no idle time. Once
handshakes took longer than their timeouts, every waiting peer retried, because a dial held its slot
for only 4 ms: one endpoint sent 3,919 SYNs and opened 98 paths. Slots now last longer and are fewer
while the eight latest handshakes were all slow. That cut the failed share from 47% to 10%.

In both runs the framed phase that followed another framed phase did not collapse on the endpoints that
were inspected, and in the second the one bad `tcp-tuned` phase also followed a `tcp-tuned` phase. So the
closing of the baseline's connections, 1 to 2 s earlier, probably starts the overload. That was not tested.

The limit does not remove the cost. Next: fewer packets per handshake, and a longer gap between phases.

## With slow handshakes kept (96485d1)

One run each on 16 four-core machines. Neither broke a promise.

| Run | tframe | `tcp-tuned` |
| --- | --- | --- |
| `--endpoints 20 --rate 50 --long-share 0 --warm-up-s 0` on two cores: p50, p99; failed of 320,516 | 5.9, 47.6 ms; 0 | 1.8, 11.2 ms; 0 |
| `--rate 4000 --long-share 0.0021` at 100 Mb/s: short p99; failed of 2,063 long calls | 17.3 ms; 52 | 946 ms; 1 |

In the first, 2 of 95,860 session ends used kernel TCP.

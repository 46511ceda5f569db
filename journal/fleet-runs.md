# Fleet runs

All figures are wall-clock, from `tframe fleet` on virtual machines on a tunnelled layer-3 network
with MTU 1,500. A round trip takes about 2 ms. The tunnel runs on the machines' own cores and
carries a few hundred Mb/s per machine. Speeds vary between runs, and processors by up to a factor
of 2 between machines. Absolute latency here says nothing about the 50 µs target.

One run on 1,000 machines was started and its records were lost, so nothing is claimed for it. The
records and figures of earlier runs on 16 and 100 machines were lost too.

Latency cells are round trips in ms, as p50 / p99.

## 16 machines, before any change

Two cores each, no faults, `--duration-s 12 --timeout-ms 2000`, one run each. Every call got its
reply, every session stayed framed, and `tframe fleet merge` found no broken promise.

| Workload | Options | Short, framed | Short, `tcp-tuned` | Long, framed | Long, `tcp-tuned` |
|---|---|---|---|---|---|
| Dense | `--rate 1000` | 2.1 / 9.8 | 1.9 / 7.9 | 6.0 / 124 | 5.8 / 91 |
| Sparse | `--endpoints 8 --rate 100` | 4.4 / 23.4 | 2.9 / 22.9 | 11.0 / 232 | 11.1 / 147 |
| Incast | `--endpoints 14 --rate 20 --long-share 0 --incast-senders 200` | 6.9 / 27.5 | 3.6 / 21.0 | 95 / 183 | 88 / 161 |
| Emulator | `--endpoints 4 --rate 200 --emulator` | 5.8 / 51.7 | 4.3 / 24.8 | 18.0 / 303 | 16.9 / 193 |

## 16 machines with faults

`--duration-s 30 --timeout-ms 3000 --endpoints 14 --rate 40 --incast-senders 200`. In each phase two
machines, one of them the incast's receiver, were killed and restarted after 1 s; one was paused for
4 s; two were partitioned for 2 s; and one lost its outgoing packets for 2 s. Both checkers found no
broken promise in 269,921 calls. Of 52,554 session ends, 91.55% stayed framed and 3 ended on TCP.

| | Short, failed | Short, p50 / replied p99 | Long, failed | Long, p50 / replied p99 |
|---|---|---|---|---|
| Framed | 2.4% | 3.6 / 2,146 | 3.9% | 26 / 1,884 |
| `tcp-tuned` | 2.0% | 3.2 / 1,745 | 6.7% | 33 / 1,524 |

## 16 machines, after the changes

The same four workloads. Every call got its reply, and both checkers found no broken promise.

| Workload | Stayed framed | Short, framed | Short, `tcp-tuned` | Long, framed | Long, `tcp-tuned` |
|---|---|---|---|---|---|
| Dense | 100% | 2.7 / 10.3 | 2.5 / 11.7 | 7.5 / 106 | 7.8 / 148 |
| Sparse | 100% | 2.8 / 11.0 | 2.9 / 12.2 | 8.3 / 131 | 10.0 / 172 |
| Incast | 100% | 3.6 / 19.6 | 3.1 / 15.7 | 31 / 104 | 36 / 87 |
| Emulator | 99.24% | 3.9 / 35.1 | 2.9 / 15.9 | 14.5 / 276 | 11.7 / 117 |

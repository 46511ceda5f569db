# Refusals when a full load starts, and the controller's trade-off

## Problem

Alternated runs of `tframe bench --hosts 4 --attach vhost` showed two regressions against 3d62bdc that no test or
simulation had: refused sends at 10 Gb/s on three cores, and a utilization of 0.66–0.72 instead of 0.75–0.80 at
15 Gb/s. All figures are wall-clock, from otherwise idle 32-core virtual machines, unless marked.

## Utilization

99736a3 had three changes that lowered the simulated p99. Each was undone behind a switch, at 15 Gb/s:

| Restored | Utilization in three runs | Refused, thousands |
| --- | --- | --- |
| Nothing | 0.61, 0.69, 0.69 | 48, 25, 19 |
| Windows cover all host delay | 0.57, 0.71, 0.63 | 257, 10, 80 |
| A dominant peer is split at once | 0.68, 0.71, 0.67 | 46, 0, 3 |
| Doubled grants | 0.71, 0.71, 0.67 | 11, 15, 51 |
| **All three** | 0.77, 0.76, 0.77 | 0, 0, 0.5 |

We restored the first and the third, and most of the second: an immediate split exceeds the firewall bound of the
determinism test. That costs simulated latency: p99 on 64 hosts in a steady state rose from 26.6 to 33.8 µs. On 800
simulated hosts 99736a3 has a p99 of 30.1 µs, 34.0 at the worst receiver, a slowdown p99 of 70 and a utilization of
0.796. The simulator does not predict the wall-clock loss, so it should not decide this alone.

## Refusals

They came in the first 200 ms. A backlog makes each call costlier, so a wait of 10 ms at the start can last until a
peer's budget of 8,192 messages is full. Runs of 300 ms at 10 Gb/s:

| Code | Runs with refusals | Worst p99 of a 20 ms interval in the others, ms |
| --- | --- | --- |
| 3d62bdc | 0 of 15 | 1–4 |
| First claim probe ignored ([address-claims.md](address-claims.md)) | 6 of 24 | 4–17 |
| First probe answered, split after 12 intervals | 0 of 24 | 2–24 |

Refusal by delay and the 160 ms wait for an unanswered probe were wrong guesses. A saturated engine now also splits
at once; that was not timed alone, and has no test. At 15 Gb/s it did not end the refusals.

## 98244c7 against 3d62bdc

Three alternated runs. During the first run of 98244c7, the virtual CPUs waited 22 s for their host; otherwise under 0.4 s.

| | 3d62bdc | 98244c7 |
| --- | --- | --- |
| `rate --device dpdk`, million calls/s | 1.27, 1.00, 1.11 | 1.31, 1.55, 1.39 |
| with four cores | 4.10, 4.03, 4.02 | 4.06, 4.87, 4.23 |
| with `tokio` | 0.70, 0.67, 0.78 | 0.48, 0.78, 0.64 |
| with `blocking` | 0.83, 0.87, 0.64 | 0.65, 0.80, 0.72 |
| with 4 MiB, Gb/s | 27, 26, 22 | 28, 23, 33 |
| `ring`, million calls/s | 1.75, 1.65, 1.15 | 1.83, 1.92, 1.82 |
| `packet`, thousand calls/s | 274, 284, 203 | 240, 233, 277 |
| `tcp-tuned`, whose transport is unchanged | 109, 112, 100 | 83, 93, 82 |
| 10 Gb/s, three cores: p99 in µs; refused | 174, 135, 283; none | 3,621, 139, 147; 22,681, 0, 0 |
| 15 Gb/s, three cores: utilization; refused | 0.80, 0.80, 0.75; none | 0.54, 0.76, 0.80; 72,852, 7,850, 1,763 |
| 25 Gb/s, four cores: utilization | 0.67, 0.61, 0.58 | 0.35, 0.46, 0.66 |

Twelve more runs at 10 Gb/s had a p99 of 97–185 µs. Two refused 417 and 1,375 sends; the p99 of their first 20 ms was
20 and 26 ms, and that of the others 4–17. So the regression is smaller, but not gone. By reading: `bench` connects
each pair in one direction, and the first messages in the other wait for a probe that `reserve_probe_window` delays by
up to 8 ms. Untried: probe at once when messages pile up behind it. Connecting both ways in `bench` would only hide it.

Alternated with the baseline, 9fbb554: the ring made 1.41, 1.97 and 1.94 million calls/s against 0.96, 1.10 and 0.77,
and `packet` 273, 299 and 246 thousand against 97, 278 and 204.

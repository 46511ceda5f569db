# Results of the history check

The [check](outside-checker.md#the-history-check) is model-written. These runs used 956ec5d and
`checker/run history --seed 3 -k NAME`, on three cores that a full CI run shared. The first six also shared them with a build.

| Scenario | Sends | Faults | Safety rules | Rules on delays and failures |
| --- | --- | --- | --- | --- |
| `faults` | 3,178,442 | 162 | Clean | 239 stalls, 54 unexplained failures |
| `outages` | 937,874 | 73 | Clean | One pair fell back |
| `drains` | 1,723,764 | 77 | Clean | 22 stalls |
| `fencing`, with 32 supersessions | 1,958,162 | 126 | Clean | Clean |
| `cancellations`, with 9,293 peer moves | 3,164,991 | 1,392 | Clean | Clean |
| `late_reads` | 1,660,764 | 160 | Clean | Clean |
| `drains` again, without the build | 1,746,436 | 77 | Clean | Clean |
| `daemons` | 1,815,698 | 150 | Clean | 5 stalls, 114 unexplained failures |
| `streams` | 1,375,066 | 175 | Clean | Clean |

No message was lost, duplicated, corrupted or stale, and no outcome was false. `paths`, `overload`, `stream_drains` and
`fencing_without_tokens` last ran on ac1473d or just before it, with the safety rules clean.

They then ran on 956ec5d with seed 4, beside a CI run. `stream_drains` and `fencing_without_tokens` were clean. `paths` had 87 unexplained
failures, as `peer_restarted` or `unreachable`. `overload` reported 1,845 messages as `delivered_after_successor_was_accepted`; the 295 that it lists are from one
process of its `anonymous_host`. That is an error of the rule, which is not fixed: a default name has no successor, but the check
treats every later process of a host as one.

## Findings that are not traced

- **Stalls.** Each printed example is a long message that waited 1.7 to 2.3 s without a fault, and then succeeded. A shortage of CPU
  is the probable cause: `drains` had none when repeated. One of two runs of `fencing_without_tokens` with seed 2 had 81, after an outage and a flush.
- **`faults`.** A sender that had been paused through its receiver's restart got `peer_restarted` 0.36 s after it resumed. That is
  a true outcome, which the rule should probably excuse. Dating a session's last success by its delivery removed only 2 of the 54 reports, so that change
  was dropped. The last three runs above had it.
- **`daemons`.** The examples are sends by name that failed at once as `unreachable` with delivery `no`. They resemble
  [a known issue](bugs/daemon-kill-fails-sends-to-idle-initiator.md).
- **`outages`.** The fallback followed five flushes of the firewall in 2 s, as in [a known issue](bugs/two-rebindings-cause-fallback.md).

Two rules have an allowance. A reply may time out a lease early, which is a known issue. An attached caller may get `timeout` for a reply
that its daemon confirmed within 50 ms of the deadline, which happened in 5 of 1.8 million sends.

## The fault simulator

| Commit | Seeds | Failures |
| --- | --- | --- |
| e48db07 | 30,000,000 to 30,014,999 | 30013972, an error of the checker: it dated a reply by the pass in which it was read |
| cf4cad2 | 30,015,000 to 30,049,999 | 30025036: a reply timed out 184 ms before its call's deadline |
| 956ec5d | 30,050,000 to 30,102,999 | None |

# Tests that failed only now and then

Found by CI, and by model-run repetitions of the suites under CPU load. In each case below the cause was in the test.

| Test | How it showed | Cause | Change |
| --- | --- | --- | --- |
| `merged_packets_equal_the_kernels` | The kernel flushed a burst that the model merged | GRO flushes when `jiffies` changes, and the guard read the coarse clock, which can lag a whole tick. An IPv6 frame on the link flushes too | The guard reads `jiffies` through `TCP_INFO`, and IPv6 is off. Seeds and comparisons are the same. With late ticks or IPv6 frames provoked, 120 of 186 runs failed before and none after |
| `test_backend_change_never_delivers_twice`, `test_old_process_resumes_at_another_address` | A confirmed message had no receiver, in 1 of 13 full-size runs | The checker reads two pipes, and read the outcome up to 11 ms before the `received` line | `Cluster.wait_for_receiver` |
| `test_short_messages_pass_a_hole` | A median of 26 to 40 ms against a limit of 37.5 | The sample is 75 ms long, and includes each wait of five processes for a core. The median was 0.5 to 2.2 ms on two cores, and 1.3 to 9.2 ms beside six busy loops | The file's tests run at niceness -20, with the same limits and load. Beside 24 busy loops on two cores, 9 of 14 cases failed before, because a send failed, and the others had medians up to 29 ms. Afterwards none of 16 failed, and the worst median was 4 ms |
| `test_short_messages_pass_a_hole_behind_a_queueing_firewall` | The second flow opened 37 to 74 ms after the hole, in five traced failures | Short messages accumulated behind the 5.6 MB input line, and left as one burst just before the hole. They queued for up to 15 ms in the middlebox process, which raised the round-trip estimate and so the probe timeout | Until the hole starts, the load skips its sends while ten are open. The measured interval has the same load and limit. With eight to ten copies on four cores, 15 of 72 runs failed before, and 1 of 148 after. Only this test skips them, and [the burst](burst-delays-second-flow.md) is an expected failure |
| The same, without the burst | 3 of 40 runs with nine copies on four cores | The median depended on one probe timeout, whose random allowance takes up to half of the limit, and which any wait of the middlebox for a core raises. Sending nothing before the hole, a settling time and a faster stated link each still had delays of 40 ms or more | The median covers the first holes of five pairs, with the same limit, and each hole must be passed. None of 40 runs failed beside 16 busy loops (worst median 4 ms). Nine copies at the same priority still failed 2 of 80 |
| `test_paused_sender_applies_a_new_rule_to_all_its_flows[attached_undetected_pause]` | Not seen to fail | A message that passed the route and then failed would have raised another error than the expected one | A delivery counts as the expected failure too. 60 runs with six copies on four cores had no other failure |
| `test_responders_long_message_by_address_falls_back_within_a_second` | The message took 1.31 to 1.55 s against a limit of 1.3 | In eight captured failures, the pair fell back after two flows, as designed. The rest was the time in which the checker and both processes encoded, parsed and copied 4 MiB | Niceness -20, with the same limit and load. Beside 16 busy loops on four cores, 2 of 8 runs failed before (four copies), and none of 20 after (two copies). Six copies on four cores still fail 9 of 48 runs, one of them because a first message used kernel TCP, which was not traced |
| `test_one_flow_carries_mixed_messages_without_invalid_packets` | Two SYNs, in 1 of 64 cases with four copies on four cores | [A receiver that waits for a core](pause-causes-second-syn.md). The capture has a second dial, which its sender reset after 10 ms | Niceness -20, with the same assertions and load |
| `test_restart_is_detected_behind_an_output_chain_that_drops_stray_resets` | The rule had dropped no RST, in a CI run | A segment of the client that arrived between the kill and the restart got the kernel's RST, which the rule passes. With 20 ms to 1.2 s added between the two, that happened in 14 of 15 runs | The client is stopped during the restart, with the same assertions. In 56 of 56 runs with up to 4 s added, the rule dropped RSTs, and the limit of 1 s now always covers the whole stall of 0.4 s |
| `try_recv_returns_the_whole_backlog` | 256 of 500 messages | `try_recv` waits at most 50 ms for its engine, as documented, and the engine had no core. On one core at niceness 15 beside three busy loops, 15 of 60 runs failed, each at the end of a window | A `None` in under 50 ms fails the test at once. After a longer wait it starts over, and one of ten backlogs must be complete |
| `test_framing_survives_sequence_randomization` | One INVALID packet | A wait for a core causes [a second dial](pause-causes-second-syn.md), whose end is INVALID: a second RST for a repeated SYN, a SYN-ACK that crosses a RST, or a RST with an old sequence number. 220 runs under load passed. With stops of 2 to 60 ms in the three processes, 8 of 96 failed, and each capture has one of these. No packet of the flow itself was dropped | Niceness -20 for it and three other tests that count INVALID packets, with the same assertions and load |
| `test_simulator_mutations.py` | No mutant was caught after `test_mutations.py` had run | Both used `target/mutants`, and cargo reused the other suite's binary | Its own target directory |
| `test_late_reader_gets_every_message_across_outages` | The send after the load was refused, in a CI run and in 1 of 60 repetitions | It followed the load's end by milliseconds. In the traced case the queue had grown from 91 to 148 messages while the reader took 76 a second, and the guarantees require a refusal from 125 ms of work on. The reader's last batch looked like every earlier one, so no rule can tell that it has recovered. The first admission rule passed only because it never refused for a periodic reader, whose sends then timed out | That send may be refused while the load's backlog is open, and is then repeated. The limit of 1 s counts from the first attempt. A second check, after the backlog has drained, allows no refusal |
| Nine property tests | Not seen to fail | They drew new inputs in every run | `.cargo/config.toml` fixes the seed. Before that, each passed 100,000 random cases |

These were found by reading, and not seen to fail:

| Test | Weakness | Change |
| --- | --- | --- |
| 14 checker tests of recovery, addresses, fallback, redial counts, a killed application and the fleet | Limits of one second, or exact counts, beside other tests' load | Niceness -20, with the same limits and load |
| `keeps_promises_across_kill_and_pause` | A machine that started late was killed before it had a file | It waits for the files. The call counts of `runs_lanmark_in_alternating_rounds` still need a start within 3 s |
| `blocked_runtime_loses_no_flow_and_no_call` | An engine without a core stalls its flow | None. Repeating after a measured wait for cores was undone, because a model-run review found that it could hide a real stall |
| `pause_in_a_handler_ends_the_lease_for_the_rest_of_the_packet` | The lease could end before the pause | None. Repeating a slow set-up was undone after the same review |
| `arrival_time_excludes_the_time_in_the_ring` | A fixed tolerance of 50 ms for a preemption | The measured duration of the call. The order of the two readings cannot lower the result |
| `padded_records_share_a_burst_on_an_idle_link_of_known_rate` | An earlier change made it ignore errors and arrival | It checks both again, and the bytes |
| `test_short_messages_pass_a_hole` | CI had no timeout case | It has. More holes would weaken the median of the first |

A later repetition on four cores reproduced none of these, and they are unchanged:

| Test | Load | Result |
| --- | --- | --- |
| `test_responders_long_message_by_address_falls_back_within_a_second` | Six and eight copies, or two beside 16 busy loops | 60 of 60 passed. The slowest message in 48 of them took 1.07 s against 1.3 |
| `test_evictions_do_not_delay_the_fallback` | Three and ten copies | 80 of 80, with at most 0.61 and 0.83 s against 1 |
| `rarely_polled_attached_poller_sends_a_long_message` | 16 and 80 copies | 400 of 400. With 80 copies, six runs took over 4 s, against a timeout of 5 s for the message |

That a pause excuses late outcomes from its signal stays: SIGSTOP stops the engine at once, whatever delays `waitid`.

Subtracting the measured scheduling delay from the hole's latencies was rejected: it does not cover the middlebox process, and would excuse real waiting.

Two failures were not reproduced, and their tests are unchanged:

- On an oversubscribed machine, a process printed no `ready` line within 10 s. Beside 16 busy loops on four cores, the slowest start took 0.47 s. [The RTNL lock](rtnl-queue-stalls-restarts.md) is the probable cause.
- At full size, `test_overload_is_refused_and_the_link_stays_full[framed]` failed once beside other tests, and its assertion was not recorded. Alone on four cores it passed 5 of 5 runs, with a utilization of 0.96 against its bound of 0.9. Quick runs on busy cores have had 0.82, so CPU time is the probable cause.

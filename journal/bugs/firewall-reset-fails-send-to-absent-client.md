# A firewall's resets failed sends to a paused or partitioned client

- **Found by** the simulator: seeds 341 and 2686 of `tframe faults --traffic firewalled-client-strict,flow-churn`, 2 of 3,000.
- **Symptom.** A one-way firewall answers SYNs to a client with resets. While that client was paused or partitioned, a server's sends by name failed as `unreachable`, with delivery `no`, although their timeouts outlasted the fault.
- **Cause.** A refused dial counted as the client's exit 1 or 11 s after the path's end, unless the server had ended the path during or after a refused [dial-back check](one-way-firewall-no-redial.md). In seed 2686 the client paused before it had requested that check. In seed 341 it reset its flow itself.
- **Fix.** Refusals never count unless the check has ended without one, the client's kernel has accepted a dial, or the path ended as it does after an exit. A flow's RST-ACK comes only from a running process. None of 6,000 seeds fails.
- **Cost.** If a client that was never idle exits and no RST reports that, sends to its name take their timeout, also after the first 11 s.
- **Tests.** `send_to_a_firewalled_client_outlasts_a_pause` and `send_to_a_firewalled_client_outlasts_repeated_partitions` in `crates/tframe-lab/src/sim/faults/traffic/tests.rs`.

## On kernel TCP

A client may reset its stream and then be paused or cut off for over 1 s while its firewall's resets still pass. The server then gets a RST on the stream and a RST for each SYN, as from a killed client without a firewall.

The two runs differ earlier: only the first has had a dial-back test refused while the client was connected. After such a refusal no later one counts, however the path ends. A stream requests that test after 300 ms even if it is busy.

- **Cost.** Sends to a killed client behind such a firewall take their timeout instead of 1 s. A busy stream costs one probe or test connection, as an idle one did. In a pair's first 600 ms the test has no result yet.
- **Tests.** `send_to_a_firewalled_client_outlasts_a_reset_stream` and `send_to_a_firewalled_client_that_was_never_idle_outlasts_a_reset_stream` in `crates/tframe-proto/tests/connections/redials.rs`.

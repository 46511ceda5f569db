# A host that the firewall denies gets a RST

Fixed for the output chain, and open for a rule in the input chain alone.

**Found by** a model-run test of host policy. A restarted server answered a segment of its predecessor's flow, although its host dropped all packets from and to that client. No message was delivered.

**Cause.** The device receives before the input chain. The RST for an unknown flow, and the answer to a ping, left through the device too.

**Fix.** Both leave through the host's IP layer, as the answers to claim probes do.

**Cost.** One system call per answer. An output chain that drops INVALID packets drops the RST, so the peer notices a restart only when its flow stalls; a test checks that this takes less than a second.

**Open.** If only the input chain denies a host, that host still gets a RST without payload.

**Failed attempt.** A build answered only the pings and stray segments that a raw socket received after the input chain. It passed the test below. But the tcx bypass, or a chain that drops segments of unknown connections, then hid every restart until the peer's flow stalled. Three restarts each, with 100 sends/s:

| The restarted server | First confirmation | `unknown` outcomes |
|---|---|---|
| As released, in all four settings | 9 to 13 ms | 3 |
| The attempt, without `CAP_BPF` and without such a chain | 16 to 26 ms | 5 |
| The attempt, with either or both | 411 to 422 ms | 123 |

That is worse than a RST without payload, so it was not kept. A bypass that passed unknown flows would not help behind the chain.

**Second attempt,** as a script only. A packet socket receives in `__netif_receive_skb_core`, before every netfilter hook, so the chain must be asked with another packet. An IPv4 SYN in the peer's name, with the route of 224.0.0.1 and a time to live of 0, is looped back on the real interface, and a raw socket sees whether it passes:

| Input rule | SYNs that passed, of 8 |
|---|---|
| Accept the interface | 8 |
| Drop the peer | 0 |
| Limit SYNs to a burst of 5 | 5 |
| Drop `pkttype != host` | 0 |

So stray segments would use up the host's limit on real SYNs, and some permitted peers would lose the RST. IPv6 loops back only packets whose own destination is multicast. It was not built into the product. A fix is possible, at the first attempt's cost.

| Design that was not built | Why not |
|---|---|
| Send a copy to the host's own address | It arrives on `lo`, which nearly every rule set accepts first |
| Answer only addresses that have connected | A restarted endpoint knows none, and that is the case for which the RST exists |

**Test.** `test_host_that_the_firewall_denies_gets_no_reset` in `checker/tests/test_resources.py`. In `test_host_firewall.py`, `test_denied_host_gets_no_answer_to_a_stray_segment_or_a_ping`, whose `input` case is an expected failure, and `test_restart_is_detected_behind_an_output_chain_that_drops_stray_resets`.

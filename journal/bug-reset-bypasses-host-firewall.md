# A host that the firewall denies gets a RST

Fixed for the output chain, and open for a rule in the input chain alone.

**Found by** a model-run test of host policy. A restarted server answered a segment of its predecessor's flow, although its host dropped all packets from and to that client. No message was delivered.

**Cause.** The device receives before the input chain. The RST for an unknown flow, and the answer to a ping, left through the device too.

**Fix.** Both leave through the host's IP layer, as the answers to claim probes do.

**Cost.** One system call per answer. An output chain that drops INVALID packets drops the RST, so the peer notices a restart only when its flow stalls; a test checks that this takes less than a second.

**Open.** If only the input chain denies a host, that host still gets a RST without payload. These designs were rejected by reasoning:

| Design | Why not |
|---|---|
| Answer only what a raw socket receives after the input chain | A stateful input chain drops a stray segment as INVALID, so every restart behind one would cost a stall. Without `CAP_BPF` the socket would also get every packet of every flow |
| Send a copy to the host's own address | It arrives on `lo`, which nearly every rule set accepts first |
| Answer only addresses that have connected | A restarted endpoint knows none, and that is the case for which the RST exists |

**Test.** `test_host_that_the_firewall_denies_gets_no_reset` in `checker/tests/test_resources.py`. In `test_host_firewall.py`, `test_denied_host_gets_no_answer_to_a_stray_segment_or_a_ping`, whose `input` case is an expected failure, and `test_restart_is_detected_behind_an_output_chain_that_drops_stray_resets`.

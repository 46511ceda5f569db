# Checking the models against the kernel

## Problem

The transport is judged by what the firewall, TSO and GRO models let through. A model that shares
the transport's misunderstanding of TCP would hide the bug.

## Method

One veth pair in a private network namespace, with packet sockets at its ends.

- **Conntrack.** The far end routes each packet back and marks INVALID ones with a DSCP. Dropping
  them would need a timeout per verdict; with the mark, a million verdicts take 10 s. The generator
  plays two endpoints, and perturbs seq, ack and SACK edges to within one byte of the window sizes.
- **TSO.** The near end has TSO and checksum offload off, so the kernel segments in software.
- **GRO.** Every veth transmit is its own poll, so nothing merges unless `gro_flush_timeout` is
  set. The kernel then still flushes on each timer tick. An attempt during which the coarse clock
  advanced is repeated; that condition does not look at the output.

## Results on Linux 7.3

| Test | Result |
|---|---|
| 20,000 conversations, 1,000,000 packets, 43% INVALID | Equal verdicts |
| 60,000 further conversations, run once after the last fix | Equal verdicts |
| 1,000 bursts, 59,782 segments | Equal bytes |
| 62,015 segments merged into 23,800 packets of up to 65,212 bytes | Equal bytes |
| 200 segments each of STT, SYN+RST, message number in seq, and the tagged window | 0, 0, 4 and 200 pass, in both |

## What it found

The tracker was written from an older kernel's behaviour, and 258 of 20,000 conversations
disagreed. All of those examined had a stray answer to the SYN before the real SYN-ACK.

| Hypothesis | Conversations that disagree |
|---|---|
| A failed answer resets the responder's state | 1,847 |
| Any SYN-ACK in SYN_SENT restarts the responder | 280 |
| A SYN-ACK in SYN_SENT that acknowledges the SYN exactly restarts the responder | 0 |

A kernel without that rule will fail the verdict test.

A later build of Linux 7.3 disagreed in 72 conversations, each with a RST.

| Hypothesis | Conversations that disagree |
|---|---|
| A RST beyond the window never advances its sender | 250 |
| No untracked packet counts as a reply | 1,651 |
| An untracked RST does not count as a reply | 65 |
| Also, in SYN_RECV the responder's RST is untracked | 204 |
| The same unless its sequence number or its acknowledgment is exact | 0 |

The last rule is inferred from verdicts, not from source. It is the setting `ignore_stray_resets`, which
the test takes from a probe of four packets, so every verdict must be equal on either kernel.

## Not covered

- `strict` mode, because current kernels have no such mode. It turns the kernel's "pass untracked"
  window results into drops, and has its own test.
- Timeouts, the full table, ISN randomization, NAT and LRO are tested against their specification
  only. Linux evicts unfinished handshakes from a full table; the model evicts nothing.
- CWR under GRO, and fixed IP identifications without DF.

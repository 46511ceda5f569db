# Sealed records and segments

**Problem.** Every payload is in clear text, so no service that uses mutual TLS can move. TLS over the flow
would make it a byte stream again: a lost segment would block every later record, and a segment could not name
its own offset. This entry covers the record layer. The [key exchange](tls-exchange.md) has its own.

## The unit

| Option | Result |
| --- | --- |
| TLS records over the flow | Head-of-line blocking |
| A nonce from the message number and a record index, as in SMT | Message numbers survive a change of path, and a restarted message has other boundaries |
| 8 KiB blocks of long messages | About 0.05 core less at 9 Gb/s each way, but a segment is acknowledged before it is authenticated, and a receiver never reneges |
| **Each record and each segment, with its position as nonce** | No nonce, counter or key-phase bit on the wire. The set of received positions is the replay window |

A segment's associated data is its message number and offset, and not its window field. The window would
do if the tag's arithmetic is right. But a sealed message has no whole-message checksum, and this way a
misplaced segment fails its MAC instead of corrupting a message.

## The library

Nanoseconds to seal/open out of place with AES-128-GCM and one key, on a busy 2.1 GHz Xeon with VAES (medians of five):

| Bytes | 64 | 600 | 1,448 | 16,384 |
| --- | --- | --- | --- | --- |
| XXH3 and a copy | 9/11 | 46/49 | 68/68 | 630/608 |
| **aws-lc-rs 1.20** | 107/111 | 189/198 | 240/245 | 1,225/1,210 |
| ring 0.17, after a copy | 103/112 | 230/208 | 344/317 | 2,431/2,299 |
| graviola 0.4, after a copy | 145/146 | 257/238 | 409/383 | 2,089/1,782 |
| OpenSSL 4.0 | 134/127 | 209/200 | 261/251 | 1,244/1,225 |
| ipsec-mb 1.3 | 53/35 | 92/85 | 147/144 | 1,137/1,120 |

ipsec-mb halves the cost of short records, but needs `unsafe` and x86. `wire/cipher.rs` is the only file that
would change. aws-lc-rs adds 67 CPU-seconds of C to each profile's first build. The QUIC baseline moved to it
from ring, so there is one provider; QUIC's published rates were measured with ring.

## Where the first design was wrong

| First design | Problem | Now |
| --- | --- | --- |
| A retransmission whose MAC differs ends the path | The next path resends the message from the same changed plaintext, and it is delivered corrupted | A panic, as for a stale record handle. `Sealer` also refuses a position that is not above all earlier ones |
| Payload for a draining slot is acknowledged and discarded | A forged segment acknowledges a lost record. It was the one exception to "authenticated first" | The slot keeps the message's number and offsets, and authenticates |
| The sender keeps a key until the acknowledged position passes it | A resegmenting middlebox or a forged ACK puts that position inside a record, which is still retransmitted whole | The oldest unacknowledged span decides |
| The receiver holds two keys | Tests could then update keys only every 8 MiB, which no fault schedule's flow reaches | A queue of later keys. It has at most one entry at the real interval, and fault schedules update every 4 KiB |
| 2^32 failed MACs end the path | A new path-ending state in three readers | The opener refuses everything, and the existing stall replaces the path |
| A failed open only overwrites its destination | It may also have extended the buffer, which a later chunk would index past its end | Placement compares the end of a range with the buffer, not its start |

Keeping each record's ciphertext for retransmissions would need neither old keys nor the comparison. It was not
built: it doubles the bytes that a record in flight keeps in the cache, and rules out sealing straight into a
device's buffer. Tagged bursts kept theirs at first, and [no longer do](#towards-the-ciphers-limit).

A record's length is still counted with a checksum everywhere above `path/`, and a sealed flow reports a capacity
that is 8 bytes lower. Records are built before their path is known, and their descriptor's cache line is full.

## The interface to a key exchange

A handshake gets a `PathSecrets` from its exchange. `PathSecrets::export_with` lends its
zeroizing buffer to the TLS exporter. The type is not `Clone`, is consumed, and prints nothing. Frames that are
already queued stay unsealed, so a TLS `Finished` and a sealed `Hello` can share a flight.

## Forged headers

`engine/tests/forged_headers.rs` forges one field in 0.2%, 5% or all of both sides' packets for 20 ms. Every message then
arrived once within a second, in 240 seeds per field (simulated; 12 run as tests).

- One rule had to change. A FIN meant that the peer had shut down, so a drain abandoned a live peer and its
  messages. On a sealed path it now means that only after `Closing`.
- Wrong guess: that a forged ACK of a lost record would block the flow for good once the window filled, because
  nothing is left to retransmit. The timer counts its expiries without spans too, so the flow stalls and is replaced.
- The first version of these tests passed with malformed forgeries, which the parser dropped. Each test now also
  requires the forgery's effect on a counter.

`tframe faults --tls --forge` adds timestamps, pings and claim answers, together with every other fault.

## Cost without sealing

`count_instructions.py` gave 3,005 to 3,373 instructions per call for one binary on a busy machine, which cannot resolve 1%.
So the counts are cachegrind's, of a deterministic run with 159,412 messages:
`tframe sim --hosts 4 --engines 1 --threads 1 --workload lanmark-short --link-gbps 10 --duration-ms 50`.
One call costs a host one send and one receive.

| Instructions added per call | Send | Receive | Whole run | Of 3,005 |
| --- | --- | --- | --- | --- |
| One loop with a branch for the cipher | 33 | 23 | 37 | 1.2% |
| A stored capacity, and a separate loop that has the buffer | 2 | 24 | 18 | 0.6% |

The whole run also includes changed inlining in the simulator; send and receive alone are 0.9%. The gain was all on the
send side. The separate receive loop gained nothing, and its 24 instructions are spread over a dozen source files.

With the steady state, the source lines that test for sealing or credentials have 11 instructions per message in the same run, against about 1,870 per call. That
is a lower bound, because it omits inlined library code.

Sealing each burst into a new vector took 78,646 page faults in `benches/sealing.rs`, and a pooled buffer 4,548.

## Cost with sealing

All figures are wall-clock, on three cores of an EPYC guest with VAES whose load average was 40 to 49 on 32 CPUs.
They show where the time goes. They do not settle the targets, which need an idle machine and DPDK.

`cargo bench -p tframe-proto --bench sealing` has one peer, so its keys stay in the cache. Nanoseconds to send and
receive, in three runs:

| Unit | Checksums | Added by sealing | The cipher alone |
| --- | --- | --- | --- |
| A message of 600 bytes | 726, 703, 805 | 587, 597, 622 | 469, 470, 485 |
| A segment of a 4 MiB message | 648, 694, 602 | 536, 455, 543 | 637, 619, 648 |

A message adds 1.27 times the cipher's own time. A segment adds less than the cipher's, which replaces two hashes and a copy.

For `tframe rate --peer-threads 2`, a temporary change made `Config::new` set `test_secrets`. The sealed rate over
the plain one, in five alternated pairs:

| Options | Ratios | Median | Target |
| --- | --- | --- | --- |
| `--device packet` | 0.60, 0.68, 1.72, 0.74, 0.50 | 0.68 | 0.87 |
| `--device ring` | 0.45, 0.40, 0.16, 0.42, 0.46 | 0.42 | 0.6, with DPDK |
| `--device ring --peers 8` | 0.83, 0.65, 0.51, 0.63, 0.81 | 0.65 | |
| `--device ring --peers 4 --size 4194304` | 0.69, 0.54, 0.63, 0.56, 0.40 | 0.56 | 0.7, with DPDK |

All are below their targets. The peers' two cores seal too, which may shrink the host's batches. With 800 peers, the
profile points at cache misses: aws-lc's set-up, which first reads a key's context, takes 14 to 17% of the host's time,
and the encryption itself 7 to 11%. Prefetching `Ciphers` cut the two functions that first touch it from 7.6% to 4.4% of the time; the
rates changed by +13, +9, −3 and −1%. aws-lc-rs does not expose the context's address, so that cannot be prefetched. The next things
to try are a cipher whose expanded keys are plain memory, such as ipsec-mb, and sealing straight into the device's buffer.

## Prefetching the keys

With 800 peers, aws-lc's set-up took 0.96 of the time of the cipher itself, and with 40 peers 0.43. The difference is the first
read of a key's ten cache lines. `tframe-aead` calls the same C functions as aws-lc-rs, with a context whose address it knows.
Messages per second and core of `tframe rate --device ring --tls`, alternated in one binary on three busy cores of an EPYC with AVX-512:

| Variant | Five runs, in millions | Ratios |
| --- | --- | --- |
| No prefetch | 1.86, 1.34, 0.84, 1.03, 1.37 | |
| Both keys, two packets ahead | 2.19, 2.29, 1.03, 1.38, 1.93 | 1.18, 1.71, 1.23, 1.34, 1.40 |

The profile predicted only 8%; the peers gain too, and the machine was noisy. Prefetching the next segment of a 4 MiB message
gained nothing (0.90 to 1.26 for the plaintext, 0.97 to 1.12 with the output), and was removed.

## Cost on idle machines

Wall-clock on a 32-core EPYC guest of the Zen 3 generation, in three alternated pairs. The hypervisor disturbed the first two.

| Measure | Plaintext | `--tls` | Ratios | Target |
| --- | --- | --- | --- | --- |
| `rate --device dpdk`, millions of messages/s per core | 1.55, 1.90, 2.19 | 0.94, 1.19, 1.28 | 0.61, 0.63, 0.58 | 0.6 |
| `rate --device packet` | 0.42, 0.53, 0.49 | 0.19, 0.37, 0.44 | 0.45, 0.70, 0.90 | 0.87 |
| `rate --device dpdk --peers 4 --size 4194304`, messages/s | 792, 664, 854 | 250, 350, 372 | 0.32, 0.53, 0.44 | 0.7 |
| The rig, eight cores, load 0.8: utilization | 0.80, 0.80, 0.80; held twice | 0.43, 0.39, 0.64; never held | | Holds |
| The same at load 0.5 | Held three times | 0.47, 0.50, 0.50, with 68,000 to 403,000 refusals | | |

Simulated with the costs of a processor that has AVX-512, 16 hosts with six cores have a p99 of 26.6 µs, against 23.2 in plaintext.

What stands in the way: in the quiet pair, TLS adds 325 ns to a short message and 520 ns to a segment. At the rig's 2 million
messages and 0.8 million segments a second in each direction that is about two cores, and its eight have no such slack. The refusals at
load 0.5 were not traced. These runs still had the [40 ms stall](tls-exchange.md#many-handshakes-at-once) of a first handshake, so some sessions may have started in fallback.
aws-lc uses VAES only together with AVX-512, so Zen 3 runs its 128-bit code; the estimate of 0.95
cores assumed the wide code. ring 0.17.14 has VAES for AVX2, and is the next thing to measure on such processors.

## Towards the cipher's limit

Nanoseconds to seal with one cached key on an idle Zen 3, as the usual value of six runs. aws-lc-rs 1.20 is the newest release, and AWS-LC's
port of VAES to AVX2 is an open pull request (aws/aws-lc#2934).

| Bytes | 16 | 300 | 603 | 1,003 | 1,432 | 8,000 |
| --- | --- | --- | --- | --- | --- | --- |
| aws-lc-rs 1.20 | 126 | 220 | 307 | 404 | 509 | 2,009 |
| **ring 0.17.14, with the copy that it needs** | 89 | 174 | 226 | 277 | 335 | 1,222 |
| graviola 0.4 | 98 | 200 | 304 | 405 | 457 | 2,055 |
| ipsec-mb 1.3, a system library | 31 | 99 | 176 | 271 | 375 | 1,933 |
| AEGIS-128L of the crate `aegis` 0.10, which is another cipher | 40 | 60 | 85 | 109 | 138 | 585 |

On Zen 5, AWS-LC takes 207 and 253 ns for 603 and 1,432 bytes, and ring 210 and 331. So `tframe-aead` selects by the processor's features.

**The limit.** The rig's host seals or opens 4 million records and 1.6 million segments a second. That is 2.0 cores of Zen 3 with AWS-LC, 1.45 with ring
and 0.56 with AEGIS. A plaintext message of `rate` takes 385 ns, so ring, less the checksum that it replaces, allows a ratio of about 0.66. A plaintext segment takes 320 ns, which allows about 0.55. Each
gain of the plaintext path lowers both.

Each variant ran in one binary on Zen 3, in three alternated rounds. The first round was disturbed.

| Variant | Millions of short messages/s | Messages of 4 MiB/s | The rig on eight cores, 4 s: held; p99 in µs |
| --- | --- | --- | --- |
| Plaintext | 2.49, 2.80, 2.59 | 564, 1,134, 1,046 | 3; 134, 86, 451 |
| AWS-LC | 0.73, 1.38, 1.28 | 322, 334, 432 | |
| **ring** | 0.92, 1.63, 1.62 | 384, 462, 544 | 3; 285, 157, 496 |
| Also prefetching the sealer's key before a send, and the next segment's source | 1.20, 1.69, 1.28 | 376, 464, 506 | 1; 199, 309, 190 |

ring alone gains 18 to 27% for short messages and 19 to 38% for long ones. The two prefetches gained nothing, and were dropped.

| Other change | Evidence |
| --- | --- |
| A burst is sealed into the engine's own buffer, and keeps 16 bytes of each segment instead of its ciphertext. It had taken a buffer from the pool that all engines share | 688, 494 and 558 messages/s became 834, 600 and 592 on a shared Zen 5, together with the next row |
| The nonce is stored in the words in which it is loaded | That load had a quarter of the samples of the sealed send, or 1% of the core |
| A segment is decrypted into its message without zeroing the range first | Not measured alone |
| Sealed records take the steady receive path, and a flow's ciphers three cache lines instead of six | Not measured alone |
| Not built: no associated data, with the flags in the nonce | 15 ns of each unit with ring, for a change of a reviewed format |

The rig had not held with TLS before. How much of that is due to these changes is unknown, because the plaintext path and the buffer reserve improved at the same time.

**What stands in the way.** AES-GCM. With `AF_PACKET`, AWS-LC has 11.3% of the core and tframe's sealing code 1.5%. On the rig the host is never idle, and its receive ring and input are 53 to 80% of a
message near the p99. The peers are not the limit: their busiest thread has a load of 0.73. A third of a short unit's time is the libraries' set-up, which ipsec-mb shows to be avoidable.
AEGIS would meet the three ratios of rates by these figures, and has no expanded key to miss the cache. It needs a third library and a negotiation that rustls's provider lacks.

## The headroom around the cipher

Nanoseconds of the host's core in `tframe rate --device dpdk`, from one `perf` run each on a shared Zen 3:

| | Short, plaintext | Short, TLS | Segment, plaintext | Segment, TLS |
| --- | --- | --- | --- | --- |
| ring, or the checksum | 31 | 170 | 38 | 350 |
| `memmove` | 10 | 33 | 149 | 178 |
| tframe's sealing functions | | 37 | | In the rest |
| The rest | 416 | 508 | 253 | 341 |
| Total | 457 | 748 | 440 | 869 |

The rest runs the same code in both columns. Its growth is untraced: the keys of 800 peers take 0.9 MB against an L2 cache of 0.5, and single runs differ by a tenth.

| Option | Its limit by this profile | Why it was not built |
| --- | --- | --- |
| Seal segments in the device's buffer | 6% of the core: a ratio of 0.51 becomes 0.54 | With nothing at all around the cipher the ratio would be 0.59, and the gate is 0.7 |
| Remove the copies before ring's seal and open | 5% each | ring's interface works only in place. aws-lc-sys 0.48, the newest, still has no VAES for AVX2 |
| Prefetch the sealer's key before a send | 0.6% | It gained nothing when it was tried |
| Shorten the set-up of a unit | Half of a short unit's 170 ns | It is inside ring: three single-block GHASH calls, and loads that wait for its own narrower stores |
| Send fewer sealed acknowledgments and grants | None | A short message is one packet in both modes, and 4 MiB take 1,702 against 1,674, of which 1.1% are the MACs' bytes |

So the sealing code is unchanged. Five alternated pairs at 3f86d72e on an otherwise idle Zen 3 guest:

| Measure | Plaintext | `--tls` | Ratios | Gate |
| --- | --- | --- | --- | --- |
| DPDK, millions of messages/s | 2.26, 2.69, 2.61, 2.83, 2.63 | 1.54, 1.49, 1.61, 1.69, 1.61 | 0.68, 0.55, 0.62, 0.59, 0.61 | 0.6: met by the median |
| `AF_PACKET`, thousands | 549, 497, 556, 566, 547 | 473, 468, 470, 486, 490 | 0.86, 0.94, 0.85, 0.86, 0.90 | 0.87: missed |
| Messages of 4 MiB/s | 785, 811, 842, 961, 1,117 | 500, 454, 554, 517, 515 | 0.64, 0.56, 0.66, 0.54, 0.46 | 0.7: missed |
| The rig on eight cores, p99 in µs | 221, 93, 101, 206, 152 | 186, 234, 179, 401, 1,966 | 0.8, 2.5, 1.8, 2.0, 13 | 1.5: missed |
| Its refused messages | 0 | 112, 0, 0, 2,499, 69,957 | | 0: missed |
| Simulated p99 on six cores, three seeds | 24.7, 24.4, 25.0 | 26.5, 26.8, 26.6 | | 50 µs: met |

On the rig, the first core was idle for 0 to 14% of the time in plaintext, and never with TLS.

**Without TLS.** A build of 03f36509 whose tests for a cipher were constants shows what they cost. In the cachegrind run [above](#cost-without-sealing), the endpoint's
code has 23 more instructions per message, which is 0.6% of a call. The simulator's own code has another 33, although its source is the same. `count_instructions.py caller` gave
4,019 and 3,999 with the tests, and 4,033 and 4,005 without.

## The rig at twice the idle p99

The gate is that the rig holds with `--tls` on eight cores, at twice the idle p99. **It is missed, and AES-GCM is nearly all of the gap.**

One binary had a switch for the cipher. "None" copies the bytes and appends a fixed tag, and keeps the handshakes, the nonces, the buffers and the paths of a sealed flow.
Wall-clock on a 32-vCPU Zen 3 guest, in three alternated rounds. Each run of the rig lasted 3 s.

| Cipher | Held | Short p50, µs | Short p99 | Idle p99 | `rate --device dpdk`: million calls/s | Calls/s of 4 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Plaintext | 3 | 19, 21, 17 | 79, 84, 70 | 43, 45, 34 | 1.14, 1.29, 1.28 | 494, 392, 511 |
| None | 3 | 22, 20, 22 | 89, 83, 90 | 46, 47, 40 | 1.05, 1.26, 0.84 | 421, 392, 371 |
| AEGIS-128L, after a copy | 3 | 28, 21, 21 | 125, 92, 96 | 52, 45, 44 | 1.02, 1.00, 0.98 | 287, 301, 284 |
| ipsec-mb 1.3 below 1,100 bytes, and ring above | 2 | 79, 28, 27 | 606, 153, 152 | 52, 43, 44 | 0.67, 0.72, 0.58 | |
| ring | 3 | 40, 54, 29 | 232, 264, 164 | 46, 49, 40 | 0.63, 0.75, 0.68 | 241, 245, 291; 225, 245, 242 |
| **ring, with segments of whole blocks** | 1 | 45, 51, 34 | 247, 293, 196 | 57, 54, 55 | | 254, 241, 290; 277, 260, 245 |

Everything around the cipher adds about 10 µs to the p99, and the cipher 74 to 181. Its [1.45 cores](#towards-the-ciphers-limit) leave the host no idle time, so an engine's
receive ring fills: it holds a message near the p99 for 81 to 186 µs, against about 20 in plaintext. Six other runs of ring on such machines had 147 to 293 µs, and two of them did not hold.

| Option | Its gain alone | Kept |
| --- | --- | --- |
| Segments of whole blocks: 1,424 bytes and the MAC instead of 1,432 | On Zen 5, sealing takes 218 ns instead of 251 with ring, and 164 instead of 178 with AWS-LC. On Zen 3 the rate of 4 MiB messages is 0.98 to 1.23 times as high, with a median of 1.03. There are 0.56% more segments | Yes |
| Prefetch the message two segments ahead of the sealer, also beyond the burst | On a shared Zen 5, copies fall from 13 to 16% of the core to 7 to 8% with ring. In six pairs the rate of 4 MiB messages is 0.95 to 1.40 times as high with ring and 0.66 to 1.29 with AWS-LC, with medians of 1.06 and 1.08. Not measured on Zen 3, where an earlier prefetch of the next segment gained nothing | Yes |
| Pad records to whole blocks | `rate` on Zen 3: 0.93 to 1.02 in six pairs. The cipher saves up to 38 ns at each end, but the receiver must skip the padding | No |
| No associated data | About 8 ns of a unit with either library on Zen 5 | No |
| Prefetch the keys at submission | The profile moves as much time to the submission as the sealing loses | No |
| [Shorter bursts on a busy core](long-work-on-a-busy-core.md#shorter-bursts) | Halves the simulated p99, and gains nothing on the rig | No |
| ipsec-mb | Half of AWS-LC's time with AVX-512, and no gain in `rate` on Zen 3. Intel no longer supports Debian 12's version 1.3, each of whose calls also writes a global variable | No |
| AEGIS-128L | The table above: 2 to 31 µs above the gate | No. It would be a new cipher suite, and would help only as the default, in place of a NIST one |

The rig should gain under 1% of its CPU time from either kept change, which its runs cannot resolve. Its three runs with whole blocks were all worse than those without, though within the range of other runs, and no cause is known.
Four seeds of its simulation, which charges the further segments and not the gain, have 125 to 152 µs against 125 to 137.

Nanoseconds to seal on a shared Zen 5, with 200 keys and random lengths in each range. 1,600 keys add at most 6 ns.

| Bytes | AWS-LC | ring | ipsec-mb 1.3, AVX-512 | The same, AVX2 | graviola 0.4 | `aes-gcm` 0.11 | AEGIS-128L |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 to 40 | 94 | 112 | 45 | 45 | 124 | 185 | 53 |
| 220 to 1,020 | 155 | 169 | 76 | 159 | 236 | 370 | 93 |
| 1,432 | 184 | 251 | 101 | 293 | 284 | 605 | 137 |

So the rig's 4 million records and 1.6 million segments a second need 0.9 cores of Zen 5 with AWS-LC, and would need 0.5 with the fastest AES-GCM.

## Checks

- 12,500 sealed fault schedules audited 44 million nonces without a reuse (simulated). One seed broke a promise, and
  does so without sealing too.
- 4,000 schedules with `--forge` broke no promise (simulated). `tframe bench --hosts 4 --tls`, with real kernels and 2% of the packets forged for 400 ms, delivered all 64,230 messages once.
- At 03f36509, 3,000 schedules from seeds 65,000,000 and 65,010,000, half with `--forge`, audited 10 million nonces. Seed 65010847 reports a reply's failure 79 ms late, like [a known issue](bugs/reply-timeout-is-imprecise.md); it was not traced.
- `checker/run quick --tls` has the results of a plaintext run. Tests with a plaintext client, the dissector or a tool without a configuration stay in plaintext.
- libFuzzer ran `sealed` 11 million times and `flow` 837,000 times, without a finding.

The Wireshark dissector does not know sealed records.

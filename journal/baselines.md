# How strong are the baselines?

Every ratio that tframe reports divides by `tcp-tuned` or `quic`, so a weak baseline would be a
wrong result. All trials ran on a 32-vCPU virtual machine that was busy with other work (load 30 to
70). Rates of one binary varied by up to 40% between runs, so only large differences count.

## Shared by all

- One polled interface and one load generator. No async runtime: `quic` drives `quinn-proto` on
  `quinn-udp` directly.
- `tcp` also joins the messages queued for one peer into one write. Its definition does not demand
  that, but it can only help it.
- Edge-triggered epoll, and no read after a short read, so a call costs one `send` and one `recv`.
  io_uring was not tried: system-call entry is 0.22 µs of about 7 µs per message.
- The baselines send no receipts.

## tcp-tuned: latency at 80% load

`tframe bench --hosts 4 --link-gbps 1 --load 0.8 --duration-ms 2000`, FIFO switch, one run each.
The short connection uses reno. Utilization of 0.765 to 0.778 means that the run kept up.

| Long connection | Short p50 / p99, µs | Long slowdown p50 / p99 | Utilization |
|---|---|---|---|
| (`tcp`: one connection, BBR) | 3,277 / 270,533 | 4.0 / 160 | 0.771 |
| BBR | 684 / 7,340 | 5.0 / 285 | 0.778 |
| CUBIC | 868 / 27,656 | 5.1 / 191 | 0.772 |
| BBR, `TCP_WINDOW_CLAMP` 16 KB | 590 / 5,964 | 7.4 / 553 | 0.761 |
| reno, clamp 8, 16 or 32 KB | 630 / 34,500 | 11.3 / 1,131 | 0.725 |
| reno, paced at 400 Mb/s | 725 / 102,760 | 4.9 / 268 | 0.768 |
| reno, paced at 250 Mb/s | 569 / 41,943 | 9.5 / 684 | 0.769 |
| reno, `SO_RCVBUF` 16 KB | 293 / 6,554 | 9.6 / 643 | 0.748 |
| reno, `SO_SNDBUF` 4 KB | 528 / 2,425 | 6.7 / 447 | 0.769 |
| reno, `SO_SNDBUF` 12 KB | 537 / 2,589 | 6.9 / 428 | 0.769 |
| BBR, `SO_SNDBUF` 16 KB | 524 / 2,654 | 7.3 / 582 | 0.771 |
| reno, buffer 4 KB, writes of 3 segments | 141 / 2,441 | 12.2 / 823 | 0.738 |
| reno, buffer 8 KB, writes of 3 segments | 206 / 1,483 | 8.3 / 635 | 0.766 |
| reno, buffer 8 KB, writes of 6 segments | 214 / 1,130 | 8.3 / 614 | 0.765 |
| **reno, buffer 12 KB, writes of 6 segments** | **276 / 1,040** | 7.3 / 623 | 0.765 |
| reno, buffer 16 KB, writes of 6 segments | 367 / 1,614 | 6.6 / 444 | 0.769 |
| BBR, buffer 16 KB, writes of 6 segments | 391 / 1,573 | 6.4 / 514 | 0.771 |
| reno, buffer 32 KB, writes of 6 segments | 606 / 3,031 | 6.2 / 436 | 0.770 |

- Wrong guess: that the receive window or pacing would bound the switch queue. The three clamp values
  gave the same result, so the clamp did not stay in force.
- Send buffers from 4 to 16 KB also gave the same result, because the kernel always admits one more
  packet, of up to 64 KB: 0.5 ms at this rate. Short writes with `MSG_EOR` remove that.
- BBR on the short connection raised p99 from 34 ms to 147 ms with the 16 KB clamp.
- The default is a buffer of two round trips at the link's rate (12.5 KB here) and writes of three
  quarters of it. The price is a long p99 slowdown twice BBR's. Other link rates were not swept.
  DCTCP is not in this kernel.

## tcp-tuned: host cost

`tframe rate --transport tcp-tuned`, three alternating runs.

| Short connection, 800 peers | M messages/s per core |
|---|---|
| reno | 0.129, 0.163, 0.127 |
| CUBIC | 0.129, 0.183, 0.155 |
| BBR | 0.150, 0.124, 0.134 |

| Long connection, 4 peers, 4 MiB | Gb/s per core |
|---|---|
| BBR | 16.1, 17.9, 20.7 |
| CUBIC | 23.5, 26.4, 30.9 |
| reno | 24.6, 19.9, 31.9 |
| reno, `TCP_NOTSENT_LOWAT` 32 KB instead of 128 KB | 22.4, 23.5, 27.4 |
| **reno, `TCP_NOTSENT_LOWAT` 1 MB** | 34.9, 21.7, 26.6 |
| reno, `SO_RCVBUF` 256 KB | 18.3, 20.1, 24.4 |
| reno, both buffers 4 MB | 23.1, 30.9, 32.7 |

Only BBR on long messages is clearly worse. reno is always available without privileges. Fixed 4 MB
buffers are no clear gain, and a default `wmem_max` would cut them to 208 KB, so an unlimited link
keeps autotuning.

## quic

The same `bench` command.

| Setting | Short p50 / p99, µs | Long slowdown p50 / p99 | Utilization |
|---|---|---|---|
| CUBIC, 2 MB stream window | 47,710 / 792,723 | 18.9 / 2,048 | 0.632 |
| BBR, 2 MB stream window | 19,399 / 6,241,124 | 38.9 / infinite | 0.547 |
| CUBIC, 32 KB stream window | 561 / 5,898 | 7.4 / 26 | 0.787 |
| **CUBIC, 16 KB stream window** | 348 / 4,145 | 8.5 / 31 | 0.781 |

With ACK frequency it sends 1.00 packets per message in `rate`. Its profile is flat: no function
takes more than 6%. Streams opened during a resumed handshake were lost as rejected 0-RTT data after
a peer's restart, so they now wait for the handshake.

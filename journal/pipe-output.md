# `pipe`: delivery to a reader that may block

## Problem

`pipe` is what outside checks drive, so its `received` line is the delivery. The line must be written before the receipt, and only within the sender's lease. A reader that stops must not stop the engine, or the peers would see a pause instead of backpressure.

## Options

| Option | Result |
|---|---|
| A writer thread with blocking writes | Rejected by reasoning, not built. A blocked `write` of a batch emits its later lines whenever the reader resumes, long after the lease check. Limiting writes to `PIPE_BUF` after `poll` fixes that, at two system calls per four lines. |
| Non-blocking writes on the engine's thread, with the lease checked before each write | **Chosen.** Lines that have not begun when their lease ends are cut from the buffer and requeued. A thread waits for `POLLOUT` only after `EAGAIN`. It first set `O_NONBLOCK` on the shared descriptor, which [was a bug](bugs/pipe-shared-output-expired.md). |
| Put `"event"` last, and end a line as `withdrawn` if the lease ends while it is being written | Rejected by reasoning. It would make the last byte the moment of delivery, but a slow reader of a 5.6 MB line could never finish within one lease, and a script that reads only `data` would see duplicates. The first byte is the moment of delivery instead. |

Parsing and base64 decoding run on a second thread, and hand over the lines of one `read` at a time, through a channel of two batches.

## Measurements

Wall-clock, veth, 2 million messages of 200 to 1,000 bytes from `cat` through `pipe --wait-for-capacity` to a second `pipe` and `wc`: 3.5, 4.1 and 5.4 s framed (0.37 to 0.57 million messages/s), and 6.4 s with `--tcp-only` (one run). The receiver's peak resident size was 19 MB. The parts were not timed separately.

## Wrong guess

The first two tests of the lease check passed with the check removed. In the first, the stale message waited in the engine and never reached the buffer. In the second, the 64 KiB batch matched the kernel pipe's capacity, so no unstarted line was left. The test now reads ten lines first, and fails without the check.

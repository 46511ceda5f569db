# Why a short process lives 200 ms

## The problem

A process that makes two calls lives 208 ms, and a killed one takes 171 ms to exit. The target is 20 ms.

## Cause

The kernel waits for RCU grace periods, one after another. Each engine has three packet sockets. One of them has the receive
ring, whose setup takes one grace period and whose release takes another, and each close takes one. That is one period to
open an engine and four to close it, besides those of the tcx program. After SIGKILL, one thread closes every descriptor:
four engines make 16 periods, which would match 171 ms at 11 ms each.

Wall-clock times on a loaded machine with `CONFIG_HZ=250`, where a grace period took about 37 ms:

| Operation | Time, ms |
|---|---|
| Open and close a packet socket | 0.1 and 37 |
| Open and close one with a ring | 40 and 72 |
| Close 12 sockets in one thread | 413 to 696 |
| Close 12 sockets in a thread each | 67 to 156 |
| `tframe ping -c 2` | 319 to 380 |

In a trace of that `ping`, the ring's setup took 26 ms, and the four slowest closes took 26, 30, 32 and 56 ms.

## Options

None is built.

| Option | Expected effect |
|---|---|
| Open and close the sockets concurrently | Three periods in all for an orderly exit. No effect after SIGKILL |
| One send socket per engine | One period less per engine, also after SIGKILL |
| Open the device only when a flow has carried some traffic | The only option that can reach 20 ms: a short process would stay on kernel TCP |
| Pass the sockets to an unread Unix socket, so that a kernel worker releases them | Rejected. The process's packet sockets would outlive it |

## Measured again

`tframe ping -c 2 --interval-ms 0`, seven runs each on a busy machine: 119 to 215 ms embedded, 9 to 12 ms with `--tcp-only`, and 323 to 327 ms attached, which waits for the start delay.
One grace period alone can exceed the target there, so a process that opens a packet socket cannot meet it. A short process should set `tcp_only`.

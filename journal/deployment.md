# The first deployment

An operator's trial of the daemon, and a reading of the DPDK device against the drivers' source, found the problems below. No physical NIC was available, so every statement about one comes from DPDK's source.

## Draining the daemon

A roll of three hosts gave 12 to 15 `unknown` outcomes, because SIGTERM dropped the engines.

| Option | Verdict |
|---|---|
| The daemon shuts each engine down itself | Commands in the client's queue race with the end of the engine, and new sends fail as `closed` |
| The daemon asks, and the client sends `ShutDown` | Chosen. The command follows every earlier submission, and later sends wait for the next daemon |

A roll of three daemons at 2,400 messages/s now has no `unknown`: 8 of 16,728 sends failed with delivery `no` on the packet device, and 3 of 15,507 on DPDK.

## Health checks without a daemon

The client owns its listener, so the kernel accepted health checks while nothing could be delivered.

| Option | Verdict |
|---|---|
| Accept and reset | A plain TCP check has passed by then |
| Close or shut down the listener | Another process could take the port |
| A socket filter | Recent kernels require `CAP_NET_ADMIN` |
| A backlog of 0, filled with one connection | Chosen. It starts after 500 ms, since unanswered SYNs would slow peers after a quick restart |

A stopped or hung daemon keeps its socket open, so the client has to ask.

| Option | Verdict |
|---|---|
| Ask only after accepting a connection | Free when idle, but the first check always passes |
| Watch the control socket's unread bytes | A busy socket is rarely empty |
| A ping to the engine's worker thread every second, with a timeout of 500 ms | Chosen. All clients ping on the same tick of the monotonic clock, and a ping does not make the worker spin. With 100 idle clients the daemon used 0.83% of a core instead of 0.67% (one run each, dev build) |

A stopped application still passes a TCP check, as any stopped TCP server does.

## Port resets

`iavf` leaves a reset to the application, and `bnxt` rebuilds its rings on a control thread, which would race with the unsynchronized buffer pools. `rte_eth_dev_reset` is missing in several drivers. Closing the port and opening it again reuses the bind's code, and so also handles a recreated TAP interface, a new MTU and a new hardware address.

A lock around the queues would cost two atomic operations per packet. Engines read a flag instead, and drop their queues themselves; `bnxt`'s callback waits for that. Current `iavf` resets itself without any event, so it is opened with `auto_reset=0`.

Interrupt descriptors change at each open, so an engine sleeps on one epoll descriptor. Making it edge-triggered also removed the `read` that would have consumed `mlx5`'s events.

The first version left the port closed if it refused the new MTU, which was worse than the original problem. The MTU is now reverted.

The tests inject the events on the null driver, and reopen the `AF_PACKET` one. The changes for `i40e`, `mlx5`, `iavf`, multicast filters and address announcements are untested.

## Further addresses and pods

The classifier and the route cache of a port have one address, and a set would cost every packet a look-up. Other addresses get a packet device on the TAP interface, which is framed but slower.

For a pod, the thread of the attach request enters the namespace of the client's listener and runs the ordinary attach there. The device is closed with its last client, because its sockets would keep the namespace alive. It takes `CAP_SYS_ADMIN`; the alternative, a client that opens the packet socket, takes `CAP_NET_RAW` in every pod.

## Memory

After 200 clients with 4 MiB calls had exited, glibc kept 1.5 GiB. The thread that drops a client now calls `malloc_trim`. In the test, over 240 MiB falls to 97, of which the reassembly pool may hold 64.

## `setuid` after the bind

Glibc applies `setuid` to every thread, and aborts if it fails on only some. The route and TAP threads had dropped their capabilities, which they now do only with `drop_capabilities`.

`SO_REUSEPORT` shares a dial port only within one user, so later dials took ephemeral ports and stayed on kernel TCP. The daemon now gives a client's dial ports to the owner of its latest stream. An embedded process has no capability left for that.

| Option for an embedded process | Why not |
|---|---|
| Open the dial listeners again as the new user | Their filters need `CAP_NET_ADMIN`. [Chosen later](bugs/setuid-embedded.md), without filters |
| Stop listening during each bind | Meanwhile the kernel resets the port's other flows |
| Create the dial sockets before `setuid` | A finite pool only postpones the fallback |
| Keep a privileged thread | It defeats the `setuid` |

## Engines that wait for the kernel

One fault run on loaded cores reported 1,107 `unreachable` outcomes up to 1.55 s late. The route thread held its mutex while it dumped interfaces and neighbours, which waits for the RTNL lock, and an engine takes that mutex for each new flow. Delaying one dump by 3 s with `strace` gave the same symptom: a send with a timeout of 1 s failed `unreachable` after 1.9 s. With the change below it was confirmed after 5 ms. That was not the only cause, if it was one: with the change, another run had 1,972 late outcomes, the first of them by 0.57 s.

Dumps now use their own socket, outside the mutex. Engines go on reading notifications, so the neighbour changes during a dump are applied again to its result. Moving the route query to the thread too would send each flow's first packets through the kernel, and that query takes no RTNL lock. The first dump of the routing rules moved from the first handshake to the bind. After a rule changes, an engine still dumps the rules, which takes the RTNL lock on older kernels.

The late outcomes were the checker's error. Four concurrent runs sampled each thread's kernel stack. No engine was blocked for 120 ms, but the port's thread waited up to 11.7 s for the RTNL lock, which all namespaces share. That wait is uninterruptible, so SIGSTOP stopped the engine at once and `waitid` returned much later, and the checker counted the pause only from then. Three runs failed, by 7.47, 1.96 and 2.61 s, with stops that took 7.14, 1.65 and 2.32 s. For late outcomes, a pause now counts from its signal. The same lock would explain the slow device below.

## Resets and bound sockets

The RST for an unanswered SYN had sequence number 0, which only Linux's tracker is known to accept. Repair mode discloses the real one, given `CAP_NET_ADMIN`.

The silent close rebinds the socket to an absent interface. A socket in a VRF or on a link-local address is bound already, and then that needs `CAP_NET_RAW`. Reading the source suggested that framing would fail, so a first change kept such connections in the kernel. That was wrong: between two link-local hosts the old code framed within 0.3 s in 9 of 9 runs with either or both sides unprivileged. The RST does reach the peer: a host counted up to 13 instead of 1, and twice the first message used kernel TCP. The change was reverted. A VRF with its own next hop keeps its connections in the kernel anyway. Other VRFs are untested, since the development kernel has no VRFs.

Behind a rule that drops SYNs on 4-tuples used within 30 s, a client fell back at its server's eighth restart, lost no message, and was framed again 28 s after the last one. Every dial port had been used. More ports would only postpone that, and opening them on demand needs `CAP_NET_ADMIN` and new device filters.

## A slow device

On a loaded machine, a restarted daemon attached nobody for up to 7 s, apparently while the kernel opened its packet device. Meanwhile it held the listeners of a client that had been killed, so the successor's bind failed. The bind now first waits for the daemon's status, which follows the open. `--address` moves the open before readiness.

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

A stopped daemon still passes TCP checks. `/health` detects it.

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

## A slow device

On a loaded machine, a restarted daemon attached nobody for up to 7 s, apparently while the kernel opened its packet device. Meanwhile it held the listeners of a client that had been killed, so the successor's bind failed. The bind now first waits for the daemon's status, which follows the open. `--address` moves the open before readiness.

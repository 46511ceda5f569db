# Fail-stop fencing

## The problem

A process that had been told that it was superseded refused only the peer that had told it, and whatever it guessed to be
that peer's successor. On a plain routed network it then delivered 10 of 10 messages at other receivers. Three known stale
deliveries were cases of this, and [one of them](bugs/silent-port-admits-rescheduled-receiver.md) proves that no guess by
address closes them all without locking out unrelated peers. The eleven `bugs/fence-*` entries are that mechanism's history.

## Options

| Rule | The three known stale deliveries | A replacement that connects before the report | Cost |
|---|---|---|---|
| Fences by name and address (before) | Deliver | Delivers | 19 fault seeds lock out unrelated peers |
| Keep known peers, admit no others | Fixed | Delivers | A server that passes health checks and refuses every restarted peer |
| Stop, and allow a new bind | Fixed | Fixed | The new bind is the latest incarnation and stops the true successor (`only_a_fencing_token_protects_a_successor_from_a_new_bind`) |
| Stop for good (chosen) | Fixed | Fixed | Availability, see below |

The rule alone removed 691 lines of source and 695 of tests. Requiring the successor's credentials in the report gains nothing
without authentication: they can be fabricated, and in both accidents below they are genuine.

In seeds 1000 to 4999 of `tframe faults`, the old checker found 112 violations with the stop, all of liveness or of its own
fence rule, because a superseded process no longer owes liveness. The new checker finds none, and is stricter on safety: one
lease after the report, no receiver may deliver. With the stop disabled it fails 62 of 300 failover seeds.

## The price

- A duplicate name stops the healthy process. With `--only name-collision` the original is told so in 16 of 200 seeds, in 30
  with restarts and in 44 with partitions. Before, it lost one peer each time.
- Any host that can connect can stop a named endpoint.
- A receiver whose clock stood still for a minute during a rolling restart stopped 5 of 5 restarted servers, because their
  stated ages placed their starts before their predecessors'.

## The boot identifier

The credentials now name the sender's clock, so two starts on it are compared without the receiver's. That stops 0 of 5.
After a reboot it is still 5 of 5; only a fencing token helps there.

| Option | Problem |
|---|---|
| Infer one clock from readings that fit (before) | The fit is judged by the receiver's clock |
| `boot_id` alone | Processes in different time namespaces share it, so their offsets are hashed in |
| Order every two starts with equal identifiers | Virtual machines from one snapshot share `boot_id` and not their uptime. A predecessor with a longer uptime would displace its successor: a stale delivery where the ages give the right order |
| Only at one IP address, and only a start after the incumbent's measurement (chosen) | A container that restarts with a new IP address is still ordered by age |

The new field begins version 5. Versions 3 and 4 are not kept: a process of those versions would not stop.

## How the endpoint stops

- One flag in the group is read at each send and dequeue. A hand-off alone would let another poller accept a send, or
  return a message, after the first had returned the event.
- The first plan was to shut the listener down and let the paths close in order. But the port is then free while the device
  still answers its segments with RSTs, which would end the flows of a successor at the same address. So each engine drops its
  device and sockets after one last transmission, as after a panic. Peers' messages that waited in its queue fail as `unknown`.
- An attached process closes its listener only when the daemon has ended the connection. The daemon drops a client whose
  socket stops listening, and the outcomes with delivery `no` would be lost.
- A process remembers the names under which it was superseded, so that a loop around `bind` cannot undo the stop.

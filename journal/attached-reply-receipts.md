# The receipt of an attached endpoint's reply

**Problem.** A reply [is confirmed when its caller's host holds it](replies-confirmed-on-arrival.md), and nothing may fail it
afterwards. An attached endpoint has two holders. The daemon confirmed, and the client has a timeout of its own, because each
send needs an outcome whatever happens to the daemon. Whenever the client fell behind, it [failed calls whose replies were
confirmed](bugs/attached-confirmed-replies-lost.md): 2,000 to 3,000 of 6,000. Earlier repairs had added 50 ms of grace after a
pause and 200 ms during a copy, and the rest was documented as a limit.

Only the last option was built. The others were compared by reasoning.

| Option | Verdict |
| --- | --- |
| The client expires a call only while its daemon is unresponsive | A killed or stopped daemon still loses what it has confirmed, and "unresponsive" is one more timer |
| The client confirms each reply with a command | Correct, but a further record for each call on the daemon's core, which is the limit. An unpolled client would confirm nothing, although it is certain to read |
| Confirm at once, and hold back the transmission | A full queue would stop all receipts, or the session would have to withdraw one |
| **Confirm what is in the shared memory, behind a cutoff** | Chosen |

## The rule

The shared memory outlives the daemon, so a reply is safe from it once its record and the last byte of its payload are there.
Short and long replies wait in separate lists, so that no short one waits for a copy.

Before the client fails calls, it stores the latest deadline that it will fail, runs a full fence, and reads both queues to
their ends. The daemon publishes, runs a full fence, and then reads that cutoff. So the client sees the reply, or the daemon sees
the cutoff and does not confirm. At a detach the cutoff is infinite. The daemon's fence already existed for the wake-up, and the
cutoff shares that flag's cache line. Loom checks the pair.

Both may see the other. The client then returns the reply, and the daemon cannot know that. It therefore sends no refusal either,
whose delivery `no` could be false: the reply times out at its server as `unknown`, at the same deadline.

An unconfirmed reply counts as open work until its call's deadline. Otherwise a drain would close its path.

## What changes

- A reply that finds the queue of 1 MiB full waits unconfirmed, and a longer reply is confirmed only while its client polls.
- The 200 ms for a copy are deleted. A reply whose copy has not ended at the timeout fails, as one in transit does.
- The 50 ms after a pause stay. They let the daemon supply a more exact outcome, and no promise depends on them.
- A slow `Poller` [polls between its events](bugs/attached-poller-silent-between-events.md), so its queue does not stay full.

## Cost and check

Three alternated runs of `tframe rate --device dpdk --duration-ms 700 --peers 200 --daemon-clients 1` on four cores of a busy
machine gave 752, 864 and 873 thousand calls a second before, and 745, 867 and 876 after. The second build has other fixes too. Long
replies and an attached server were not measured.

The history check ran `daemons`, `streams`, `path_changes` and `proxy_drains` once each, without its two excuses: 6.4 million sends,
459 faults and no violation.

# An `Endpoint` on many threads

The target is the rig's full rate through `--interface tokio --cores 10`: six engines and four workers at 25 Gb/s, with a
p99 of 150 µs. **It is missed.** The host saturates near 16 Gb/s, which is 640,000 calls and as many
requests per second ([third round](#third-round)). On 16 cores it holds 20 Gb/s ([fourth round](#fourth-round)). All rig figures are wall-clock, for 1.2 to 3 s, on 32-core Zen 3 virtual machines.

## The problem

Each engine had one channel under one lock. A call and a request took that lock nine times, mostly from another core than
the last time, and each acquisition moved the lock, the queues' ends, the slot table and a reference count. The workers were
7 ms late at 5 Gb/s, and collapsed at 10.

The limit is 4 µs of a worker for each pair of a call and a request. The pair needs three commands and three completions
to cross cores. At an assumed 100 ns for each of two dependent misses, that is 1.2 µs.

## Options

| Option | Result |
|---|---|
| Fewer acquisitions of the shared lock, with lock-free slots | Not built. Four remain, estimated at 3 µs a pair |
| Each thread submits to one engine, which hands off | Not built. It moves the cost to the engines, which have none to spare |
| A spinning driver task for each worker | Not built. It needs tokio, and tokio cannot pin a task |
| Equal channels that divide the limits | Not built. One thread would get an eighth of each limit, and reservations would span channels |
| **Shards beside the primary channel** | Chosen. A shard takes only short messages that fit, so refusals, reservations and loans stay in one place |

A shard belongs to a thread, which reads its completions whenever it submits, and so wakes tasks on its own queue. A receiver's
claim belongs to its task, because idle workers steal tasks constantly. The engine's thread takes over after a timeout, since no
executor states that a thread has stopped. Those timeouts affect only the latency.

## Results

Utilization at a load of 0.8. In the first two rows the hypervisor took 0.7 to 1.4% of the time, and a `Poller` on eight cores
reached only 0.45 of 25 Gb/s.

| Case | Utilization | Notes |
|---|---|---|
| 10 Gb/s, one channel | 0.33, 0.35, 0.33 | 92,000 to 138,000 refused |
| 10 Gb/s, shards, alternated | 0.77, 0.66, 0.63 | 0, 3,005 and 0 refused. Short p50 71 to 84 µs, p99 270 to 750 ms |
| 12 Gb/s, quiet machine | 0.73 | None refused; p50 74 µs. The host's own calls are 235 ms late |
| 15, 20 and 25 Gb/s, disturbed | 0.38, 0.24, 0.24 | |
| 15 Gb/s, quiet, without the priority of input; with a window of 1 ms; with `busy_poll` | 0.62; 0.60; 0.56 | One run each, with no quiet run of the defaults |
| The same, with timeouts of 50 and 400 µs instead of 16 and 100 | 0.73 | One run, so not adopted. Try it first |

With one engine and two workers on a memory network, one run each, shards raised the p50 from 5 to 28 µs at 100,000 calls/s,
because a rarely submitting thread leaves its completions to the timeout. At 300,000 they lowered the p99 from 141 to 65 µs.

Three changes have no measurement of their own: the priority of input, the prefetch across engines, which followed the last
run, and the rig's making each call inside its task.

## The least that it could cost

These vCPUs float over two chiplets, and a line that another one has written takes 200 ns. A microbenchmark wrote entries of 696 bytes to six queues, with a polling
reader on another chiplet (Zen 5; eleven rounds in which both threads stayed apart):

| The writer | ns per entry |
|---|---|
| Writes, publishes and fences | 140 to 290 |
| Prefetches 3 KiB ahead, as the queues did | 155 to 265 |
| Publishes six queues with one fence | 100 to 285 |
| Prefetches the entry's own lines and the position, 200 ns earlier | 20 to 180; mostly under 110 |

Prefetching ahead gains nothing, probably because the reader's hardware prefetcher takes those lines back. Batching gains nothing either: a line costs about 15 ns however
many overlap. A pair moves four payloads and about 50 lines, which is 0.75 µs of the worker if no other work hides it. With seven locks, about 20 reference counts and three clock readings, the handle
could cost about 1.2 µs. But the rest of a worker's pair takes 3.3 µs or more: 1.7 in tokio and the allocator, whose task ids and task list all workers write, 1 in the generator and its checks, and 0.6 in
the kernel's wake-ups. **Four workers would be over 80% busy with a free handle.**

An engine on each worker was estimated again, and not built: 5 µs of engine, those 3.3, 1.2 for a local handle and 1 for the [hand-offs](handoff-rings.md) also exceed ten cores.

## Second round

| Change | Result |
|---|---|
| A tokio task for each shard, which polls between its thread's other tasks while the engines wait 200 µs instead of 16 (6174b5f) | **Removed.** Utilization at 15 Gb/s: 0.64 and 0.58 against 0.69 and 0.75 without it; once a stolen task ended, 0.64 and 0.63 against 0.59 and 0.65. p99 at 10 Gb/s: 218 against 520 µs; then 28,967 and 2,458 against 208 and 174. In a closed loop, 467 to 531 thousand calls/s against 500 to 521 |
| Queues of 64 KiB instead of 1 MiB, mapped ahead of the load | Kept for their memory and page faults. No gain in rate: 0.64 against 0.73, one run each |
| Entries are staged while their lines arrive, and a submission prefetches what the next one reads | Kept on the microbenchmark's evidence. No gain on the rig: 0.58 against 0.63 without staging, one run each |
| Messages stay in a shard for 400 µs instead of 100 | Not measured alone |
| Watchers of cancellations have a table for each thread, and a filter in front of the recent cancellations | Removes three acquisitions of an endpoint-wide lock per pending handler. The rig has no such handler, so it is unmeasured |
| Five engines and five workers instead of six and four | 0.72, 0.79 and 0.69 at 15 Gb/s against 0.58 to 0.75, each with refusals. The rig keeps six and four |
| Shards from the start instead of a loan, with six workers in a closed loop | Not adopted: 500 to 521 thousand calls/s against 389 to 413, at 13.7 µs of CPU against 11.6 |

The final code held at 10 Gb/s with a p99 of 181 µs, and reached 0.60 of 15 and 0.36 of 25 Gb/s, in one run each. That is about the earlier saturation rate.
Runs without the polling task range from 0.59 to 0.75 at 15 Gb/s, so only the first row's p99 says much. The guess that failed: that the engines' takeovers and the stalls of publication were most of the cost.

## What stands in the way

A worker's time per pair at 15 Gb/s, from `perf`, with the polling task:

| Part | ns |
|---|---|
| Reading completions, with their decoding and polls | 1,320, of which 250 are the reference count of the sender's identity |
| Submitting | 930 |
| Copies | 650 |
| Dequeuing, and polling calls | 580 |
| Tokio and the allocator | About 1,700 |
| The generator and its checks | About 1,000 |
| Clock readings; wake-ups in the kernel | 340; 490 |

No line has more than 4%. The locks of a shard, which only its thread should take, miss the cache: a worker that has run its own tasks steals before it resumes one that has yielded, so tasks keep moving
after their reply has been read. Eight engines and eight workers reach only 0.60 of 25 Gb/s. The next steps are slots that a stolen task can read without its shard's lock, and replies without a reference count on the identity.

## Third round

The roofline is 10 µs of CPU for each pair. The engine takes about 5, tokio and the generator 3.3, and the handle 3.5 on the workers alone. So the target needs a handle of under 1.7 µs on both sides together.
No change below comes near that. They remove two feedbacks that made the host saturate early.

A profile of two engines and two workers at 4 Gb/s, where the workers are half idle, in ns per pair:

| Part | Workers | Engines |
|---|---|---|
| Reading completions | 540 | 630, for the workers |
| Submitting; applying commands, with the engine's own submission | 590 | 730 |
| Dequeuing and polling calls | 430 | |
| Serving and polling the queues | | 830 |
| Copies | 360 | 890, with the packets' |

**The engines spent more time on reading completions than the workers did.** The cause is from the code. A worker reads them at its second submission after their arrival, and with Poisson arrivals that often takes over 16 µs. The engine then does that work, wakes the task through tokio's
global queue, and the task takes its shard's lock to another worker. That slows both sides, which causes more timeouts. Now the timeouts count only an eighth of an engine's busy time. An idle engine reacts as before.

**The generator made the workers steal.** It yielded with `yield_now`, after which a worker with an empty queue steals before it resumes the task, however late the schedule is. A real task that has work does not leave its worker idle.
It now goes to the end of its worker's queue while it has work. This changes the benchmark and not the library.

Utilization at a load of 0.8, alternated for 1.2 s on one machine, on which a `Poller` with six cores held 25 Gb/s with a p99 of 116 µs:

| Generator | Timeouts | 16 Gb/s | Refused, thousands | 25 Gb/s |
|---|---|---|---|---|
| `yield_now` | Fixed (before) | 0.55, 0.66, 0.54 | 5, 0, 0 | 0.39, 0.46 |
| `yield_now` | Read timeout slowed | 0.59, 0.56, 0.53 | 0, 0.1, 0 | 0.43, 0.41 |
| Always requeues | Fixed | 0.56, 0.45, 0.50 | 277, 141, 173 | |
| Always requeues | Read timeout slowed | 0.62, 0.69, 0.77 | 15, 67, 13 | 0.23, 0.49 |
| **Requeues while it has work** | **Read timeout slowed** | 0.66, 0.76, 0.79 | 132, 0, 15 | 0.14, 0.54 |
| Always requeues | The same, from 50 µs; dequeue timeout 2 ms | 0.73, 0.81, 0.79 | 0, 2, 0 | 0.38, 0.55 |
| Requeues while it has work | The same | 0.77, 0.76, 0.81 | 5, 1, 6 | 0.45 |

Neither change gains anything by itself. One run held at 16 Gb/s but for its refusals, with a p99 of 152 µs; every other has a p99 of 3 ms or far more.
The old generator fell up to 1.6 s behind, which spared the engines. The new one can overload them, so more sends are refused, and a run at 25 Gb/s can be worse than before.

The merged code is the bold row, with the dequeue and idle timeouts slowed too. It ran only on two engines and two workers, three times each against the old. The p50 at 2 Gb/s was 58 to 60 µs against 55 to 58. At 5 Gb/s it was 39 to 58 against 39 to 68, and two runs
refused 1,400 sends against none. At 8 Gb/s, where the rig was often the bottleneck, the utilization was 0.83, 0.44 and 0.43 against 0.53, 0.53 and 0.73.

| Not kept | Why |
|---|---|
| A read timeout of 50 µs on an idle engine | It is the best row, but a worker that waits for its replies would get each batch 34 µs later |
| Five engines and five workers | With a generator that keeps up, the engines limit: 0.39 and 0.32 of 18 Gb/s against 0.74 and 0.64, on another machine |
| Polling the shards every 12 µs instead of 4 | 0.61 and 0.46 against the same 0.74 and 0.64 |

The fact that the timeouts lack is whether the shard's thread has parked. Tokio reports that only to the code that builds the runtime.

## Against tokio TCP

The `echo` service on veth, on current-thread runtimes, in µs of CPU per call. Three alternated runs on a loaded machine:

| Load | Before | After | TCP | Target |
|---|---|---|---|---|
| One busy peer | 3.17, 3.39, 3.37 | 3.64, 3.49, 3.18 | 1.72, 1.75, 1.72 | 0.8 of TCP's calls per CPU second; 0.49 measured |
| Three busy peers | 2.81, 2.93, 2.94 | 2.83, 2.52, 3.03 | 1.06, 1.46, 1.27 | The same; 0.42 measured |
| 1,000 calls/s | 217, 155, 163 | 187, 153, 158 | 117, 114, 112 | 1.2 times TCP's; 1.4 measured |

"After" reuses request registrations, and saves a clock reading and the polls of the listener. None of that shows above the noise.

With busy peers the kernel takes 44%, as much time as under TCP, the engine about 24% and the handle about 22%, with no function
above 7%. A free handle would therefore reach only about 0.65.

At 1,000 calls/s we expected the CPU to follow the wake-ups. The 8 ms receipts cut those from 3,300 a second to 2,430,
against TCP's 2,350, and `epoll_pwait` fell from 5,500 to 1,700. The CPU hardly moved, which is not explained. Each side still makes
two `ppoll` calls for the host's policy after 1 ms of silence, and runs far more cold code than TCP's 20 lines.

On a quiet machine, two runs of the suite gave 0.65 and 0.58 of TCP's calls per CPU second with one busy peer, 0.43 and 0.50 with three, and 1.25 and 1.41 times its CPU at 1,000 calls/s. The first
run was profiled:

| µs per call | tframe: kernel | User | TCP: kernel | User |
|---|---|---|---|---|
| 1,000 calls/s | 138 | 71 | 131 | 34 |
| One busy peer | 1.8 | 2.6 | 2.2 | 0.65 |

So at light load the system calls are not the difference, and merging the two `ppoll` calls would gain at most 3%. It is cold code, in which no function has 2%. With one busy peer the user time
would have to fall by a third, and the whole handle is a third of it.

A later profile with one busy peer, in ns per call for both processes: the kernel 1,750, of which the two wake-ups are 600; the handle 700; copies 300; checksums 150; clock readings 120; and the rest of the engine, tokio and the service 1,350.
TCP takes 2,400, so the target is 3,000, and a free handle would reach 0.65.

About half of the handle's samples follow a copy of a structure that was just written, which stalls store forwarding. We built each command where it is applied, and moved a request's reference to its channel into its pooled registration.
Relative to the checksum's samples, the handle went from 3.9 to 4.4 in the client and from 6.4 to 5.9 in the server. Both changes were dropped: the stalls are about 25 of 7 ns each, mostly in the layouts of `Option` and `Target`.

## Fourth round

The gate is now 25 Gb/s on 16 cores, eight engines and eight workers, with a p99 of 150 µs. **It is missed.** The host holds 20 Gb/s in two runs of three, with a p99 of 490 µs.

Six CPUs cannot run the rig at that load per core, because its peers saturate first. So the small figures are from a throwaway program: one engine, four workers with the rig's generator, and one `Poller` as their peer on a
`MemoryNetwork`. It ran on a busy Zen 5 machine, three alternated times for 1 s. A pair is a call and a request.

| Problem | Change | Without | With |
|---|---|---|---|
| A worker parked between two messages. Its completions waited for the engine's timeout and a futex | A task polls the worker's shards, and spins like an engine | At 250,000 pairs/s: p50 32, 35, 44 µs; p99 171, 206, 231; 40,000 to 53,000 sleeps/s | 12, 13, 14; 90, 110, 119; 200 to 4,800 |
| Several receivers never empty the window, so it only followed their rate, and that followed the window down | It grows while a receiver waits and the engine has a backlog | Closed loop, thousand calls and requests: 971 and 465; 779 and 223; 864 and 140 | 463, 557 and 531 of each |
| 90 messages overflowed a shard's queue. Each further record took an allocation, and the engine moved it | 256 KiB instead of 64 | Closed loop, thousand pairs: 309, 354, 383 | 665, 662, 688 |
| An engine took over from a worker that was only busy | 100 µs instead of 16 beside a polling task | No difference in that program. The rig at 25 Gb/s: 0.51, 0.35, 0.60 | 0.55, 0.54, 0.64, under `perf` |
| The receipts of replies were a third of the publications | They wait for the shard's next completion | The rig at 25 Gb/s: 0.61, 0.44, 0.71 | The same three runs. It showed no gain and delayed receipts by 100 µs, so a8637615 is reverted |
| A receiver visited 16 channels three times per message | A mask of shards with messages, and a count of announcements | The rig's `pop_message`: 716 ns per pair at 18 Gb/s | 394 ns at 25 Gb/s, in another run |
| The shards opened only at the end of a 4 ms interval, and not if the lock was taken then | They open at the 64th switch | First 20 ms at 400,000 pairs/s: p50 45, 30, 31 ms | 44, 38, 26: no gain is shown |
| Engine 0 starts with every destination, and reported one owner in 13 | It reports each while they are wrong | Two engines: 918, 869, 1,181 hand-offs | 777, 1,230, 907: no gain is shown |
| The rig's verifying task requeued itself, so tokio resumed the generator only after 61 parts | It yields after four. This changes the benchmark | Lateness p99 of 573 to 758 µs at 18 Gb/s | 489 µs at 20 Gb/s, in the one run that printed it |

The second round had removed a polling task. Tokio runs the task that yielded first from a slot that cannot be stolen, and the old generator always had that slot. The present one requeues itself while it has work, so the
polling task keeps it. That is from tokio 1.55's source.

| The rig on 16 Zen 3 cores | Utilization at 25 Gb/s | At a lower rate |
|---|---|---|
| 40dbeae6, 5 s | 0.28, 0.23, 0.36 | |
| With the polling task, a first form of the window's growth, the takeover, the opening and the owners, and the driver's steps; 2 s | 0.76, 0.74, 0.72 | 18 Gb/s: none refused, p50 55 to 60 µs, p99 449 to 545 |
| b2594894, with all changes; 1.5 s, under `perf`, in a later session | 0.55, 0.54, 0.64 | 20 Gb/s, without `perf`: p50 57, 62, 76 µs; p99 489, 485, 14,877; the last refused 2,127 |

The last row is worse than the one before it. The runs are shorter and profiled, but a regression among the later changes is not excluded, and the small rig is too noisy to tell.

| Not kept | Result |
|---|---|
| At most 64 to 512 commands per pass, or a window that grows only to 128 | No more pairs per second in an overload, and calls displaced requests |
| An engine keeps its shard for requests until that is six behind | 0.64, 0.66 and 0.63 at 25 Gb/s, the steadiest variant, but without an unprofiled control. Requests would wait behind a slow handler |

**What stands in the way.** The load's start makes a backlog of 25 to 170 ms, and at 25 Gb/s nothing is left to work it off. A worker has 8 µs per pair. At 18 Gb/s the handle took about 4.3 of them: reading completions 1.6, dequeuing 1.0, submitting 0.9 and
copies 0.7, nearly all in cache misses. Tokio, the allocator and the generator took about as much. In the overload the engines are saturated too, with 1.3 µs in applying commands, 1.3 in copies and 0.9 in the kernel. At 20 Gb/s the p99 equals
the generator's lateness, so it is the wait in the workers' queues.

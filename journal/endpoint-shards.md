# An `Endpoint` on many threads

The target is the rig's full rate through `--interface tokio --cores 10`: six engines and four workers at 25 Gb/s, with a
p99 of 150 µs. **It is missed.** No run held at any rate. The workers saturate near 400,000 calls and as many requests per
second, which is 10 Gb/s. All rig figures are wall-clock, for 1.5 s, on a 32-core Zen 3 virtual machine.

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

## What stands in the way

The workers' time at 12 Gb/s, from `perf`:

| Part | Share |
|---|---|
| Reading completions | About 25% |
| Submitting | 9% |
| Dequeuing, and polling calls | 12% |
| The generator and its checks | About 18% |
| Tokio and the allocator | About 14% |

So the handle takes about 4 µs a pair, three times the estimate. Each queue holds about one entry when it is read, so no miss is
shared by a batch. The next steps are one completion queue per thread instead of per engine and thread, and longer polling intervals.
The engines spend 12% on commands and 7% on serving shards. A pending handler in `serve` still takes one lock of the whole endpoint.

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

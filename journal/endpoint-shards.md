# An `Endpoint` on many threads

**Problem.** On the rig with `--interface tokio --cores 10`, six engines and four workers collapsed at 10 Gb/s, which is
400,000 calls and as many requests per second. The workers, not the engines, were late.

**Cause.** Each engine had one channel under one lock. A call and a request took that lock nine times, mostly from another core
than the last time, and each acquisition moved the lock, the queues' ends, the slot table and the channel's reference count.

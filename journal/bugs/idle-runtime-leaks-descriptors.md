# An idle runtime leaks descriptors

**Found by** a model-run test of the library. A program that had awaited a call on a current-thread runtime, and then only sent from blocking code, gained two descriptors every 6.4 s.

**Cause.** The runtime stayed the candidate for loans. Each loan spawned a driver task that owned an epoll set and a timer, and nothing ran or dropped those tasks.

**Fix.** A task owns nothing until it runs, and a runtime gets no loan while it has the unfinished task of an earlier one. Forgetting the candidate after a failed loan would not
have been enough: `Handle::block_on` names the runtime again at each wait, and runs none of its tasks.

**Cost.** None.

**Test.** `idle_runtime_gets_at_most_one_driver_task`.

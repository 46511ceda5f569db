# A forgotten subflow leaked the records of its unsent messages

- **Found by** `checker/run soak`, which passed although a process grew from 41 to 64 MiB in 30 minutes.
- **Traced** in a soak of 12 minutes. By `mallinfo2`, the lowest allocated size per minute rose from 17.0 to 23.8 MiB, so it was no fragmentation. By heaptrack, 8.5 MiB were record buffers at the end. `pipe`'s two line buffers, 15 MiB, are bounded by the longest line.
- **Cause.** A session's transmission queue has a reference to each unsent record, and drops an empty one at its next transmission. `forget_subflow` failed or moved the messages and dropped the session before that. Each restart of a peer, eviction or failed dial with queued messages leaked 1.5 KB per record, without bound.
- **Fix.** `forget_subflow` releases the session's remaining references.
- **After.** In a soak of 20 minutes with 201 kills, the lowest allocated size went from 18.3 to 18.7 MiB, and record buffers took 0.2 MiB at the end. That process had peaks of 37 to 41 MiB by sixth.
- **Test.** `forgotten_subflow_frees_the_records_of_its_unsent_messages`, in which 100 records leaked.

# The successor of a killed `AF_XDP` endpoint fails its bind with `EBUSY`

- **Found by** a model-run history test: 2 to 15 of 15 immediate restarts.
- **Cause.** The dying process releases its queues before its program, and only the queues were retried.
- **Fix.** The attachment is retried for 1 s too.
- **Test.** `waits_for_the_program_of_a_predecessor`.

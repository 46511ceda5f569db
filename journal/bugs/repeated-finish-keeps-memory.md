# Repeated `Finish` frames kept scarce receive memory

- **Found by** a model-run test with mock peers.
- **Symptom.** Eight peers reserved the long receive memory, sent no data and repeated `Finish` every 0.3 s. Another peer's 4 MiB sends failed.
- **Cause.** A path that holds scarce memory ends after 1 s without progress. Any `Finish` of a known message counted as progress, and so did a tagged segment that was a duplicate or was dropped.
- **Fix.** Only bytes that are placed count, and a `Finish` that completes its message. A peer that still sends new bytes keeps its memory, because it looks like one on a slow link.
- **Test.** `repeated_finish_keeps_no_scarce_receive_memory`.

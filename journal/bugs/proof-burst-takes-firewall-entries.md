# A burst of address proofs takes further firewall entries (open)

**Found by** a model-run review of loosened tests. 96485d1 spread the simulator's address proofs over 40 ms instead of 10, which kept the 40-host test within one entry above its 400 pairs. With the earlier schedule
the peak is 405. No message fails.

**Cause.** Each probe holds an entry for one round trip, and the hosts choose their times independently. 400 probes within about 10 ms overlap by chance.

**Why it is open.** Without coordination between hosts, only a longer random delay makes an overlap rarer, and the first messages wait for that delay ([start-up-backlog.md](../start-up-backlog.md)). A probe that meets
a full table is repeated.

**Attempt.** A longer random delay for every probe, in the 40-host burst with seeds 1 to 3 (simulated). None reaches 401, and the measured traffic waits for the longer ones.

| Delay up to | Peak entries | Short p99 |
|---|---|---|
| 8 ms | 405 to 407 | 24 to 36 µs |
| 32 ms | 404 | 14 to 16 ms |
| 128 ms | 403 | 104 to 106 ms |

**Test.** `proofs_of_400_pairs_within_10_ms_take_one_further_firewall_entry` has the earlier schedule and limit, and is the expected failure.

# Smaller messages starved a larger one that waited for capacity

- **Found by** a model-run test of the library, on real processes.
- **Symptom.** One thread ran a closed loop of 64 KiB `call_when_ready` calls. Another thread's 4 MiB call to the same peer waited 8 s, until that loop ended. No timeout covers the wait. aa69945 and the tower client did the same, in one run each.
- **Cause.** The futures that waited for capacity had no order and reserved nothing, so a smaller message took each freed part of `long_bytes_per_peer`.
- **Fix.** The long message that has waited longest for a destination reserves its capacity, and later ones may take only the rest. The reservation ends with its future, or 100 ms after the message fits, so a future that is no longer polled blocks no others.
- **Rejected, by reasoning.** Reserving for the longest message would starve the smaller ones. A reservation across destinations would make the messages to a live peer wait behind those to dead ones.
- **A regression of the fix.** A model-run test stopped 12 peers that held 460 MiB. A 4 MiB message to a live peer then fitted only into an empty queue, and its reservation refused 300 of 300 calls of 2 KiB until one slow call had ended. Now a reservation applies only if the message would not fit without the messages to other peers either.
- **The second fix.** That let smaller messages pass for as long as other peers held their part. Now they pass only while a message from before the reservation keeps the larger one out. Once only the messages that have passed it do, the reservation applies, so one of them that is slow blocks the others. A limit on the passed bytes was rejected by reasoning: it would block them behind the earlier slow call as well.
- **Cost.** A long `send` or `call` is refused up to one message earlier. If `long_bytes_per_peer` is as low as `max_message_bytes`, that message is the whole limit: behind one slow call and a waiting 4 MiB message, 300 of 300 calls of 2 KiB were refused for 6 s, also if its future was no longer polled. Each long message of a `_when_ready` method takes the channel's lock once more.
- **Tests.** `smaller_calls_do_not_starve_a_larger_one_that_waits_for_capacity`, `smaller_calls_do_not_starve_a_larger_one_of_the_tower_client`, `smaller_calls_do_not_starve_a_larger_one_while_another_peer_holds_capacity`, `waiting_call_that_is_dropped_or_not_polled_blocks_no_other` and the two `larger_call_that_other_peers_keep_waiting_blocks_no_smaller_one` tests.

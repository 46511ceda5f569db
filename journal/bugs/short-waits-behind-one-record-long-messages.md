# Short messages waited behind long ones that fit a record

- **Found by** a model-run test that checked its record of messages against the promises.
- **Symptom.** Behind 24 MB of messages of 1,025 to about 1,400 bytes on a 200 Mb/s link, messages of 100 bytes waited for up to 1 s.
- **Cause.** Every message that fits a record joined the one queue of unsent records, and only `long_bytes_per_peer` bounds the long ones there.
- **Fix.** Such a message joins that queue only while it has fewer than 48 records. Otherwise it is sent like any longer one, in the long class, and so are later ones until it has left.
- **Rejected by reasoning.** A second queue of records would keep their cost per message, but they would still fill the short class's window of up to 4 MiB, and so the queues of the network.
- **Second bug.** A backlog of long messages that need no grant carried no token or echo, so its receiver's lease ran out. A due renewal now precedes the next burst.
- **Tests.** `short_message_passes_a_backlog_of_long_ones_that_fit_a_record` and `echoes_pass_a_backlog_of_full_records`.

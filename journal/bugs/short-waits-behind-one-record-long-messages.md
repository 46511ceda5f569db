# Short messages waited behind long ones that fit a record

- **Found by** a model-run test that checked its record of messages against the promises.
- **Symptom.** Behind 24 MB of messages of 1,025 to about 1,400 bytes on a 200 Mb/s link, messages of 100 bytes waited for up to 1 s.
- **Cause.** Every message that fits a record joined the one queue of unsent records, and only `long_bytes_per_peer` bounds the long ones there.
- **Fix.** Such a message joins that queue only while it has fewer than 48 records. Otherwise it joins a second one, which is served while the first is empty, and leaves room for one record in the window.
- **Failed attempt.** Sending it like any longer message also kept the network's queue short: the short messages' median was 0.6 ms. But `tframe rate --size 1200 --peers 1 --depth 256` then made 200,000 calls a second, against 1.1 million at a depth of 32. With the second queue it made 1.03 to 1.18 million in three runs, and the code before either fix 0.99 to 1.42 million. The median is now 4.6 to 5.0 ms.
- **Regression.** A model-run test then starved calls with replies of 1,200 bytes behind a standing queue of short ones. The second queue now also sends one record for every four later ones that pass it.
- **Second bug.** A backlog of long messages that need no grant carried no token or echo, so its receiver's lease ran out. A due renewal now precedes the next burst.
- **Tests.** `long_message_that_fits_a_record_is_not_starved_by_later_short_ones`, `short_message_passes_a_backlog_of_long_ones_that_fit_a_record` and `echoes_pass_a_backlog_of_full_records`.

# `CallOrder` frames were sent where they have no use

- **Found by** a model-run rerun of an earlier bug's case, as a regression of [the fix for overtaken calls](out-of-order-reply-deadlocks-caller.md).
- **Symptom.** A mock peer of version 3, which did not skip extension frames, failed on frame 131. aa69945 skips it.
- **Cause.** Sessions did not know the peer's version. The calls really were overtaken: of 8,000 calls to a peer of version 4, 105 had the frame in one of three runs with two engines, and none in three runs with one.
- **Second cause, from reading.** The calls of a `SendBatch` share one time, so their tags ordered them. With descending tags, each counted as overtaken.
- **Fix.** The frame goes only to a peer that offers version 4. Calls that were queued before the handshake are packed again. An engine gives each call a later time than the previous one.
- **Check.** In separate processes, this version and aa69945 made 1,920 calls to each other, with requests and replies of 1 byte to 4 MB: framed, on kernel TCP, with three engines and through a daemon. None failed.
- **Cost.** One copy of the queued short messages at the first handshake with a peer of version 3.
- **Tests.** `call_order_is_sent_only_to_a_peer_of_version_4` and `calls_of_a_batch_with_descending_tags_need_no_call_order`.

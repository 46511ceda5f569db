# Calls beyond 16,384 hang when their requests are given up during an outage

- **Found by** a model-run history test. Of 30,000 calls whose server dropped them during an outage of 1 s, 13,616 had no outcome until their timeout.
- **Cause.** A session kept 16,384 refusals and evicted the oldest, also one that it had never sent. The bound was twice the default limit on open calls until that was raised to 32,768, and users can raise it further.
- **Fix.** A refusal is evicted only when a new message needs the room and no control frame waits, so all have been sent. Until then a full table accepts no message, which bounds it against a peer that does not acknowledge. The bound is 65,536.
- **Test.** `every_call_fails_whose_request_is_given_up_during_an_outage`, with 70,000 calls, and `full_table_of_refusals_accepts_nothing_until_they_are_sent`.

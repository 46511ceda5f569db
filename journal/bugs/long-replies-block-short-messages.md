# A caller's long replies blocked its short messages

- **Found by** three model-run tests: of a new user's programs, of the limits, and of a record of calls.
- **Symptom.** Beside 100 calls with replies of 4 MB, all 40 short calls of that client failed. With 150 unread replies, a one-way message of 100 bytes failed at an idle server.
- **Cause.** Once a caller had 256 MiB of unconfirmed replies, the server paused its whole queue. The caller's admission rule then took that for an overload.
- **Fix.** Only requests are withheld, from 512 MiB on, and they count as deferred. [No bound can spare all short calls](../awaited-calls.md#short-calls-beside-long-replies).
- **Second cause.** With that fix, 27 of the 40 short calls were still refused in 3 of 5 rounds. A reply replaced its request's receipt when it was submitted, so the caller saw 100 requests that were served at the rate of their replies. A long reply now replaces the receipt only once it has left.
- **Tests.** `long_reply_does_not_delay_the_receipt_of_its_request`, `short_call_passes_long_replies_within_the_share_of_an_only_peer`, `one_way_message_passes_withheld_requests` and `only_awaited_requests_and_other_messages_pass_withheld_requests`.

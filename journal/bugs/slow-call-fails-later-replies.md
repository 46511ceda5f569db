# One slow call fails the later replies of an ordered reader (open)

- **Symptom.** An application awaits its calls in order. The first takes over 10 s, and the replies to the others exceed `receive_long_bytes`. Those beyond that budget are refused, and their calls fail with `reply_failed` and delivery `yes`. The outcome is true, but nothing was faulty.
- **Cause.** The caller cannot tell a slow handler from a server whose send budget is full of the replies that this caller keeps waiting. The refusal after 10 s [ends the second case](../replies-confirmed-on-arrival.md), and hits the first too.
- **Rejected.** Never refusing while a call is awaited restores the deadlock. Sparing the replies of other servers does too, once enough callers wait for each other's servers.
- **Fix, not built.** The server knows when its budget keeps a request or a reply waiting. It would fail its ungranted replies then, and the caller would need no timer. That budget is in three places: the engine, the `Endpoint`'s channel and the daemon's client.
- **Test.** `slow_call_of_an_ordered_reader_fails_no_later_call` is the expected failure.

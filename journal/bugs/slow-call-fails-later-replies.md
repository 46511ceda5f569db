# One slow call fails the later replies of an ordered reader

- **Found by** reasoning about the refusal's timer.
- **Symptom.** An application awaits its calls in order. The first takes over 10 s, and the replies to the others exceed `receive_long_bytes`. Those beyond that budget are refused, and their calls fail with `reply_failed` and delivery `yes`. The outcome is true, but nothing was faulty.
- **Cause.** The caller cannot tell a slow handler from a server whose send budget is full of the replies that this caller keeps waiting. The refusal after 10 s [ends the second case](../replies-confirmed-on-arrival.md), and hits the first too.
- **Fix.** [An awaited call passes the server's budget](../awaited-calls.md), so the second case needs no timer. It now runs only while no call is awaited.
- **Test.** `slow_call_of_an_ordered_reader_fails_no_later_call`.

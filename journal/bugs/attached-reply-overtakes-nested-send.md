# A handler's accepted send failed in an attached endpoint's drain

- **Found by** a model-run test of the library.
- **Symptom.** A send of 100 KB failed as `closed` in 5 of 5 rounds when a short reply followed it during `shut_down`. By reading, a second reply to one request also made the client refuse the nested calls of another.
- **Cause.** Both the client and the engine decided whether a request was open. The reply overtook the send's payload, so the engine saw none. The client only counted dequeues and replies.
- **Fix.** The client keeps the set of its open requests and decides alone. The engine stays open while commands wait for a payload.
- **Cost.** An insertion into a hash set and a removal for each request, in the client.
- **Test.** `long_nested_send_precedes_the_last_reply_of_a_drain` and `repeated_reply_leaves_another_request_open_in_a_drain` in `crates/tframe-daemon/tests/back_ends/`.

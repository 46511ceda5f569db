# Window rewriting in one direction caused a fallback

- **Found by** a model-run test of operations.
- **Symptom.** A router rewrote the window only from the responder to the initiator. In three runs, 11, 16 and 16 of 60 new clients used kernel TCP. No message failed.
- **Cause.** To exclude a proxy, the initiator needs a tag or an empty segment with PSH. The router erased the tags, and a responder that read both verification records in one batch acknowledged them with its own records, so no empty segment followed.
- **Fix.** An initiator that lacks only this proof sends up to three records of padding, which the responder acknowledges with empty segments.
- **Cost.** Up to three more round trips in such a handshake.
- **Test.** `test_window_rewriting_in_one_direction_causes_no_fallback` in `checker/tests/test_needless_fallback.py`.

# `pipe` did not try a name's next address after an immediate refusal

- **Found by** a model-run test of the clients.
- **Symptom.** While the first of two addresses drained, 50 of 50 sends of an embedded `pipe` failed as `unreachable`.
- **Cause.** Only an outcome led to the next address, and not an error of `send` itself.
- **Fix.** Both do.
- **Test.** `test_send_skips_an_address_that_drains` in `checker/tests/test_host_names.py`.

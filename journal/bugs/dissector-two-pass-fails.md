# The dissector failed under `tshark -2`

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** Without a display filter, `tshark -2` decoded no framed packet and no offset. With a filter it worked, so the first attempt at a test passed.
- **Cause.** That first pass builds no tree, so the TCP fields are absent and the dissector raised an error. The second pass recorded no handshake, because the packets counted as visited.
- **Fix.** A pass without fields keeps separate state, which suffices for stream reassembly. A handshake is recorded when a state first sees it.
- **Test.** `test_dissector_gives_the_same_fields_in_two_passes` in `checker/tests/test_dissector.py`.

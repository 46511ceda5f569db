# The dissector showed no offsets after a prompt retransmission

- **Found by** CI, as one failure of `test_dissector_recovers_names_and_message_bytes`. Beside nine busy loops on three cores, 1 of 30 framed runs failed, with a complete capture.
- **Symptom.** The bursts that followed a retransmission from the latest burst had no message number or offset.
- **Cause.** The nearest segment at a lower position bounds a segment's index. That was now the retransmission, whose length does not reach the end of its burst.
- **Fix.** A segment that lies within a known one is not remembered.
- **Wrong guess.** dumpcap drops what it has not read at SIGINT. That was not the cause, but the tests now wait for a marker packet in the file.
- **Test.** `test_dissector_locates_a_burst_that_follows_a_retransmission_from_the_previous_one` in `checker/tests/test_dissector.py`.

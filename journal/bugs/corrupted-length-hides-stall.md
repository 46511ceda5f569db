# A corrupted record length hid a stream's stall

- **Found by** the fault simulator, in 16 of 200,000 seeds.
- **Symptom.** After corruption under a valid TCP checksum, a pair on kernel TCP did not reconnect within a second, and its messages timed out.
- **Cause.** So that slow streams are not reset, every arriving byte counted as progress, and the receiver reported that progress to the sender. A record whose length had grown absorbed all later records, so neither side saw a stall.
- **Fix.** Bytes count only if they complete a record, whose checksum is verified next, or lie inside a chunk, whose own length confirms that the record is incomplete. The wire format is unchanged. Corruption that increases both lengths of one record still delays detection until one of them is reached.
- **Rejected on paper.** Counting only whole records: one of 16 KiB outlasts the echo timeout below about 260 kb/s.
- **Test.** `stream_with_a_corrupted_record_length_is_replaced`, in `crates/tframe-lab/src/sim/faults/tests.rs`.

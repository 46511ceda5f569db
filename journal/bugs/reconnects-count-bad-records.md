# A reconnect counted bad records

- **Found by** a model-run test of operator commands under load.
- **Symptom.** 16 calls of `reconnect_all` during 100 KB calls raised `dropped_bad_record` by 95 to 655 on a clean link. No message failed.
- **Cause.** A closing path has no reassembly slots, so it read the tagged segments in flight as records.
- **Fix.** What a closing path discards is not counted.
- **Cost.** Real corruption in a path's last round trip is not counted either.
- **Test.** `test_reconnect_during_a_long_message_counts_no_bad_record` in `checker/tests/test_interruptions.py`.

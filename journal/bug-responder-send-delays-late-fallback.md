# A responder's long message delays the fallback behind a late block (open)

- **Found by** a model-run test of [the fix for late blocks](bug-late-block-never-falls-back.md).
- **Symptom.** A firewall dropped each flow after 1 MB, and the side that had not dialled sent 4 MiB by address. The fallback took 1.35 to 3.1 s in 11 of 52 trials; by name, none of 80 took over 1 s. No send failed.
- **Cause,** not confirmed. Both sides dial in the slow trials. Each counts its own lost flows, and a flow that the peer replaces is not counted.
- **No fix was tried.**
- **Test.** `test_responders_long_message_by_address_falls_back_within_a_second` in `checker/tests/test_long_fallback.py` is an expected failure.

# Two NAT rebindings during one long message cause a fallback (open)

- **Found by** a model-run test of the fixes to fallback.
- **Symptom.** A NAT's table was flushed twice, 0.5 or 2 s apart, during a 4 MiB message at 10 Mb/s. The pair fell back in 4 of 4 runs. No message failed, and framing resumed after 3.5 s.
- **Cause.** A regression of [the fix for late blocks](bug-late-block-never-falls-back.md), before which 0 of 3 runs fell back. The second loss during one message counts as a block, whatever its cause.
- **Not tried.** Requiring a third loss, which would delay the fallback behind a late block.
- **Test.** `test_two_rebindings_during_a_long_message_cause_no_fallback` in `checker/tests/test_needless_fallback.py` is an expected failure.

# A firewall that blocks late caused no fallback

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** A firewall dropped each flow after its first megabyte. A 4 MiB message timed out after 15 s and 46 to 62 new paths, in 3 of 3 runs.
- **Cause.** A failed flow counted against framing only if it had received for less than 20 ms. Each replacement passed its verification and restarted the message.
- **Fix.** A replacement flow that fails during a long message that the previous loss had restarted causes a fallback. The previous loss counts only if it was repaired within 150 ms and four round trips, which excludes pauses and outages.
- **Cost.** [NAT rebindings during one message](two-rebindings-cause-fallback.md) look similar, so the rule has since been narrowed.
- **Test.** `test_block_after_the_first_megabyte_causes_a_fallback` in `checker/tests/test_long_fallback.py`.

# Evenly spaced pauses of a sender cause a fallback (open)

- **Found by** a model-run test of the fixes to fallback, on real processes.
- **Symptom.** A sender was stopped twice for 1.3 or 2.5 s, each time after 1 s, during a message of 1.5 MB at 5 Mb/s. The pair fell back in 11 of 12 runs, against 0 of 12 at aa69945. No message failed, and framing resumed.
- **Cause**, from reading. As with [periodic NAT rebindings](two-rebindings-cause-fallback.md), two flows that end after the same bytes count as a block. A paused sender could know better, but the dialer is not told of its pauses.
- **Attempts.** None. The fallback also lets such a message finish: with five or six pauses it timed out at aa69945, because each new flow restarts it. Excluding pauses would bring those failures back.
- **Test.** `periodic_rebindings_during_a_long_message_cause_no_fallback` is the expected failure, with the same input to the dialer. No test stops a process for this.

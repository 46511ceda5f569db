# Probes restarted a long message in fallback

- **Found by** a model-run test of networks and names, on real processes.
- **Symptom.** A firewall reset each flow after its 20th packet. A 4 MiB message that needs 3.7 s timed out after 5 s, in 3 of 3 runs.
- **Cause.** Each probe passed its verification and replaced the working stream, and a long message restarts on every new path.
- **Fix.** A due probe waits for the long messages that are in progress in either direction (`ProbeGate`). It does not wait for later ones, which may never end.
- **Cost.** Framing resumes only after those transfers. A probe can still restart a later message.
- **Test.** `test_probe_does_not_restart_a_long_message` in `checker/tests/test_long_fallback.py`.

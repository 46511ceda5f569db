# An embedded endpoint's dials use kernel TCP after `setuid` (open)

- **Found by** a model-run test of deployments.
- **Symptom.** A process that changes its user after the bind opens only streams. No message fails, and `tframe stat` and the log name the cause.
- **Cause.** Linux shares a listening port only within one user, so new sockets cannot bind the dial ports.
- **Status.** Not fixed; [deployment.md](deployment.md#setuid-after-the-bind) lists the rejected designs. Change the user before the bind, or attach to the daemon.
- **Test.** `test_embedded_endpoint_frames_after_setuid` in `checker/tests/test_needless_fallback.py` is an expected failure.

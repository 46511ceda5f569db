# An embedded endpoint's dials used kernel TCP after `setuid`

- **Found by** a model-run test of deployments.
- **Symptom.** A process that changed its user after the bind opened only streams. No message failed.
- **Cause.** Linux shares a listening port only within one user, so new sockets could not bind the dial ports.
- **Fix.** The first dial from a port replaces its listener with one of the new user. A filter would need `CAP_NET_ADMIN`, but a dial port's filter drops everything, and so does a minimum hop limit of 255. [deployment.md](../deployment.md#setuid-after-the-bind) lists the other designs.
- **Cost.** A packet in the three system calls between the listeners gets a RST, and its flow is dialled again. If the last hop rewrites hop limits to 255, such a process frames only with the tcx bypass.
- **Test.** `test_embedded_endpoint_frames_after_setuid` in `checker/tests/test_needless_fallback.py`, and `test_application_changes_its_user_after_the_bind`.

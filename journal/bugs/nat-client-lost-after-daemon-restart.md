# A client behind NAT never redialled after its daemon restarted

- **Found by** a model-run test of the daemon.
- **Symptom.** The client reattached, and its server could no longer reach it by name.
- **Cause.** Only the dead engine knew which peers to redial.
- **Fix.** The engine reports each address that it has dialled. The application keeps up to 32,768, and the next engine redials them in the background.
- **Cost.** Two records in version 3 of the daemon's interface. Addresses are not withdrawn, so after a restart departed peers are redialled too, within the usual ration.
- **Tests.** `test_client_behind_nat_is_reached_by_name_after_its_daemon_restarts` in `checker/tests/test_reattachment.py`.

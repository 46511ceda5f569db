# A drained restart of a daemon with 400 clients on two cores fails calls (open)

- **Found by** a model-run test of the daemon.
- **Symptom.** Each client made 5 calls/s. The exit took 2.1 to 9 s and the attaches 3 to 7 s more, so 2,400 to 20,000 calls failed beside a healthy server (9 of 9 restarts). With 40 clients and the same total rate, both took 0.3 s and none failed.
- **Cause** (from profiles of the attaches). The requests' threads take a third of both cores, two thirds of it to populate 4 MiB of shared memory for each client. The attached clients complete almost no call meanwhile. The slow exit was not profiled.
- **Attempts.** None. Bounding the concurrent attaches and releases, and not populating the queues of long payloads, are the next steps.
- **Test.** `test_restart_of_a_daemon_with_400_clients_on_two_cores_fails_no_send` is the expected failure.

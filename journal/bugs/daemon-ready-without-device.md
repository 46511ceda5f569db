# A daemon that could open no device reported readiness

**Found by** a model-run review of the deployment. In a user namespace that does not own the network, the daemon notified systemd and answered `stat`, and could frame for no client.

**Cause.** Without `--address`, it checked only its capability bits, and opened its first packet socket for its first client.

**Fix.** Before readiness it opens and closes a packet socket and a netlink socket, and exits with the cause if either fails.

**Alternative.** Keeping the device of the default route's address open also shortens the first attach. But it stops a daemon whose default interface is unsupported and unused, and costs every packet a filter on a node whose clients are all pods. `--address` does that on request.

**Cost.** The close of one packet socket at each start.

**Test.** `test_daemon_that_can_open_no_device_is_not_ready` in `checker/tests/test_daemon_operations.py`.

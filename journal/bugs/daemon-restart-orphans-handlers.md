# A daemon's restart left its clients' handlers running

- **Found by** a model-run test of the library.
- **Symptom.** Four long polls with a timeout of 600 s kept the four slots of `serve` after a restart, so the server answered nobody.
- **Cause.** Only an engine reported cancellations and disconnections, and the next engine knew neither the requests nor the peers.
- **Fix.** At the loss of its daemon, the client cancels its open requests and reports each connected peer as disconnected.
- **Test.** The two `loss_of_the_daemon_…` tests in `crates/tframe-daemon/tests/attached.rs`.

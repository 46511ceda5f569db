# A silent connection held the proxy's drain, or its streams (partly open)

- **Found by** model-run tests of the proxy. A connection to `--listen` without a preface took all of `--drain-ms`. By reading, the idle streams of a vanished host stayed open for ever.
- **Cause.** hyper's graceful shutdown waits for the handshake. The proxy answers both programs' PINGs, and had no keepalive of its own.
- **Fix.** A connection goes to hyper at its first byte, and a drain closes it before that. TCP connections on both sides have keepalives.
- **What remains.** A model-run test of that fix showed that a connection which goes silent after its first byte, or after its preface, still takes all of `--drain-ms`. `test_connection_with_a_partial_preface_does_not_hold_the_drain` is expected to fail.
- **Test.** `test_connection_without_a_preface_does_not_hold_the_drain`, `test_kernel_watches_the_hosts_of_clients_and_of_the_backend`.

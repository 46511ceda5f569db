# Without an unused ephemeral port, each dial from a new port stopped the engine for 1 s

- **Found by** a model-run test of connections.
- **Symptom.** Another program had left every ephemeral port in TIME_WAIT. While one peer was down, messages to a healthy one took 0.5 s in the median.
- **Cause.** A dial's bind shared the code of an endpoint's first bind, which sleeps and retries for 1 s.
- **Fix.** A dial's bind is tried once. The connection then takes a port that `connect` selects, and stays a stream until a probe replaces it. The median is 0.8 ms.
- **Elsewhere.** The other sleeps of `tframe-io`, `tframe-dpdk` and the daemon are in binds or on helper threads.
- **Test.** `dial_without_an_unused_ephemeral_port_does_not_sleep` in `crates/tframe-io/tests/kernel/ports.rs`.

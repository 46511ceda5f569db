# Journal

One file per design decision: the problem, each option with its numbers, and what failed. Entries describe the code of
their time; [docs/](../docs) describes today's. [bugs/](bugs) has one file per bug, fixed or open, and
[The README](../README.md#known-issues) lists the open ones.

## State and results

- [What remains](remaining-work.md)
- [Where the main job's time goes](time-breakdown.md)
- [The full rate after stable ownership, the buffer reserve and the backlog rule](full-rate-results.md)
- [Results of the history check](history-check-results.md)
- [Stalls and refusals in the history check](history-check-stalls.md)
- [Fleet runs](fleet-runs.md)
- [Figures of earlier commits](earlier-figures.md)
- [Figures of the release 571d58f](release-figures.md)
- [The baseline commit](baseline.md)
- [What the fixes cost](cost-of-fixes.md)

## Wire format and layers

- [Wire format: records instead of checksummed frames](wire-format.md)
- [Protocol version 4](protocol-version-4.md)
- [Layers of the protocol core](layers.md)
- [Review of the core's layers](layering-review.md)
- [Sessions, leases and engines](sessions-and-engines.md)
- [Extra subflows](subflows.md)

## Delivery and calls

- [Replies are confirmed when the caller's host holds them](replies-confirmed-on-arrival.md)
- [The server knows which call is awaited](awaited-calls.md)
- [Cancelling the requests of a dead caller](dead-callers.md)
- [One ordering rule for cancellations](cancellation-order.md)
- [Deadlines and overload](overload.md)
- [One admission rule](admission.md)
- [An admission rule that does not measure what it throttles](admission-without-feedback.md)
- [Promises on load that were narrowed](promise-limits-load.md)
- [`pipe`: delivery to a reader that may block](pipe-output.md)

## Identity and security

- [Identity](identity.md)
- [Fail-stop fencing](fail-stop-fencing.md)
- [Address claims](address-claims.md)
- [Promises on recovery, addresses and names that were narrowed](promise-limits-identity.md)
- [Sealed records and segments](sealed-records.md)
- [Credentials and the TLS exchange](tls-exchange.md)
- [Renewing a certificate on an established connection](certificate-renewal.md)
- [Review of mutual TLS](security-review.md)

## Connections

- [Letting the kernel open connections](kernel-handshake.md)
- [When to redial, from which port, and when to fall back](dial-policy.md)
- [Letting any port carry a flow](dial-ports.md)
- [Cold starts: slow networks and firewall entries](cold-start.md)
- [The cost of a sparse pair's call](sparse-pairs.md)
- [Storms of TLS handshakes](handshake-storms.md)
- [Telling a slow peer from a broken connection](silent-connections.md)
- [Slow peers and input backlogs](slow-peers.md)
- [A reconnect every 15 ms on a lossy link](reconnect-storms.md)
- [Keeping a flow's next hops as kernel TCP does](next-hops.md)
- [Fallback against plain kernel TCP](fallback-speed.md)
- [A handshake of three round trips](handshake.md)

## Congestion and loss

- [Congestion control](congestion-control.md)
- [Measuring capacity](capacity-measurement.md)
- [Latency in a steady state](steady-state-latency.md)
- [Refusals when a full load starts, and the controller's trade-off](start-up-backlog.md)
- [Loss recovery](loss-recovery.md)
- [Round trips of milliseconds](fleet-tuning.md)
- [Paced grants, and a busy core's delay](paced-grants.md)
- [Leaving a failed path](leaving-a-failed-path.md)
- [Draining the backlog of an outage](draining-a-backlog.md)

## Engines

- [What does a call cost the host?](host-cost.md)
- [From 1.3 to 2 million calls a second](short-message-path.md)
- [The engine's work per message](fast-path.md)
- [The steady state of a session](steady-state.md)
- [Keeping a peer on its engine](stable-ownership.md)
- [A peer that suddenly dominates](dominant-peer.md)
- [Bounding the work for long messages](bounded-long-work.md)
- [Ownership of records, devices and queues](buffer-ownership.md)
- [Reusing reassembly buffers](reassembly-buffers.md)
- [Submission from any core](handoff-rings.md)
- [An engine that is behind](saturated-engine.md)
- [A backlog must not lower the capacity](backlog-capacity.md)
- [Refusals after a stall](stalls-and-refusals.md)
- [What a stall costs, and estimates that outlast it](stalls.md)
- [Long messages on a busy core, and relative saturation](long-work-on-a-busy-core.md)
- [Receipts of prompt replies](receipts-of-prompt-replies.md)
- [The link's shared state, and what else a message costs](shared-link-state.md)

## Devices

- [The kernel packet path](kernel-packet-path.md)
- [Zero-copy AF_XDP and the guest tests](xdp-and-guests.md)
- [The DPDK device](dpdk-device.md)
- [The ring device](ring-device.md)
- [The first deployment](deployment.md)
- [Flow rules: a flow arrives at its owner](flow-rules.md)

## Library, daemon and services

- [Driving an engine: waiting, clocks and leases](library-polling.md)
- [The hand-off between application threads and engine threads](library-hand-off.md)
- [Running an `Endpoint`'s engine on the thread that waits](direct-endpoint.md)
- [An `Endpoint` on many threads](endpoint-shards.md)
- [Why a short process lives 200 ms](process-lifetime.md)
- [The daemon](daemon.md)
- [The receipt of an attached endpoint's reply](attached-reply-receipts.md)
- [gRPC and streams over messages](grpc-streams.md)
- [ReplicaSet](replica-set.md)
- [The proxy owns each backend stream](proxy-backend-streams.md)

## Measuring

- [Making a wall-clock benchmark trustworthy](bench-method.md)
- [How strong are the baselines?](baselines.md)
- [The rig: one host against many peer engines](rig.md)
- [Why the prototype held on six cores and the product did not](host-memory.md)
- [100 Gb/s in the simulator](fast-links.md)
- [The emulator as a vhost-user back end](vhost-emulator.md)
- [Dividing the wall-clock emulator among threads](emulator-threads.md)
- [The virtual-time driver](simulator.md)
- [Speed of the network models](network-model-speed.md)
- [Measuring victims and bystanders](failure-scenario.md)
- [Fleet mode](fleet-mode.md)

## Checking

- [The outside checker](outside-checker.md)
- [Seeded fault schedules](fault-simulation.md)
- [Identity and reconnection in the fault simulator](identity-faults.md)
- [Traffic patterns in the fault simulator](traffic-patterns.md)
- [Checking the models against the kernel](kernel-oracle.md)
- [Fuzzing](fuzzing.md)
- [Conflicts between documents](document-conflicts.md)

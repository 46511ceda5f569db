# A paused receiver delivered clear text after a new IPsec policy

**Found by** a model-run test of host policy. All 20 messages that arrived after the policy were delivered when the receiver resumed.

**Cause.** A pass read the device before the policy's notification.

**Fix.** An engine reads the notifications before each batch of packets and each transmission, unless it has done so within a millisecond. For a batch
it reads the clock again, because the pause can fall inside the pass.

**Alternatives.** Reading the socket allocates its buffer, which failed `short_messages_cause_no_allocation`, so it is polled first.

**Cost.** A clock read per batch, and a system call per millisecond.

**Test.** `test_paused_receiver_applies_a_new_ipsec_policy_before_it_reads_packets` in `checker/tests/test_routing_policy.py`.

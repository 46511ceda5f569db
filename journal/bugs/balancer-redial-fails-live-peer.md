# A redial through a load balancer failed the messages for a live backend

- **Found by** a model-run test under faults, on real processes.
- **Symptom.** After `reconnect_all` or an eviction by the flow budget, calls to a backend's name failed as `peer_restarted`, and later sends waited for their timeout without a dial.
- **Cause.** The initiator knew only the load balancer's address. Another backend answered there, and the subflow gave up for good.
- **Fix.** It then dials the address that the backend has stated, and asks for the same subflow. Only if that fails do the messages fail. Later ones alternate between both addresses, and such a dial no longer replaces the other backend's connection.
- **Cost.** `peer_restarted` comes one dial later. An endpoint now dials an address that a responder has stated without proof, within `allowed_subnets`; only the same incarnation can resume the session there.
- **Tests.** `backend_is_dialled_at_its_own_address_when_the_load_balancer_selects_another` and `backend_without_an_own_address_is_reached_when_the_load_balancer_selects_it_again` in `crates/tframe-proto/tests/connections/redials.rs`.

# A drain kept accepting calls from a client that used two of its addresses

- **Found by** a model-run test of the delivery promises.
- **Symptom.** Three clients called a server at its own address and at a forwarded one, and handlers took 1.0 to 1.5 s. 6 of 7 drains took their whole 20 s and then failed accepted calls. With one address a drain took 1.7 s.
- **Cause.** The drain admitted hellos by incarnation, so a subflow with open calls let the closed one redial. The client failed [what it had queued](released-sends-livelock-drain.md), but took new sends between its `Bind` and the arrival of `Closing`. Those kept this subflow open while the other closed and redialled.
- **Fix.** The drain admits only the subflows that it waits for, so sends to the other address wait for the successor. It must still admit a redial for a nested send, so a session that has seen the peer's drain end a path also refuses sends from the start of every later path.
- **Tests.** `open_call_at_one_address_admits_no_redial_at_another` and `path_to_a_peer_that_has_shut_down_takes_no_send_before_its_closing_frame` in `crates/tframe-proto/tests/connections/drains.rs`.

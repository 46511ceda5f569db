# Forced TCP keeps the subflow of a failed handshake

**Found by** a model-run repetition of the test suite under CPU load. `forced_tcp_moves_a_loaded_session_and_reports_it` waited 30 s "until every path is Tcp" in 1 of 43 runs.

**Cause.** A saturated server opens an extra subflow. If `set_forced_tcp` names that peer between the extra's hello and its binding, the handshake is rejected,
and the client's new subflow has the forced flag but no identity, address or path. Subflows with that flag were never forgotten, so that the setting outlives a
disconnection. The status then listed an entry without a path for as long as the peer was forced. No message was affected.

**Fix.** The flag keeps only a subflow that has an identity or an address. The other is forgotten after 5 s, as without the flag.

**Attempts.** 886 runs of the test's scenario on real sockets, six at a time on four cores, did not repeat the timeout; 35 of them had an extra subflow. The cause came from
reading. The engine test reproduces a state with that symptom, which does not prove that the one observed failure had it.

**Cost.** None.

**Test.** `forced_tcp_during_an_extra_handshake_leaves_no_subflow_without_a_path` forces TCP at each step of the handshake, from either side, in virtual time.

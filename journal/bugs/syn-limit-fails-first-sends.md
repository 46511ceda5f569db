# Clients that start together fail their first sends behind a limit on SYNs (open)

- **Found by** a model-run test of connections.
- **Symptom.** 60 clients dial one server at once, through a firewall that passes 20 SYNs a second with a burst of 5. That would take 3 s. 16 or 17 sends fail after 5 s, framed and with `tcp_only`, and the firewall drops 330 to 360 SYNs (five runs).
- **Cause**, from reading; the counts agree. An unanswered dial is repeated after 300 ms and then every 600 ms, without jitter. So the clients stay in step, and each of their nine rounds passes one burst.
- **Possible fix.** Jitter on the wait for a SYN-ACK. A longer wait would break recovery within a second, and a shorter one takes more half-open firewall entries. It was not tried.
- **Test.** `test_60_pairs_connect_behind_a_limit_of_20_syns_per_second`, an expected failure in `checker/run full`.

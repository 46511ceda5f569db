# A client's routing rules stalled the daemon's worker

**Found by** a model-run test of the daemon. With 20,000 rules on marks in an unprivileged user's namespace, four consecutive 2 s sends to another
user's client failed.

**Cause.** For each connection the worker dumped the rules, and made one route query per mark, each of which scans the rules. Its loops on
notifications had no bound either.

**Fix.** A thread per endpoint dumps the rules. With more than 64 classes of marks, or more than 32,768 rule evaluations per connection, connections
stay on kernel TCP without a query. So they do until the thread has read a change. Notifications are read 1,024 at a time, and more than 16,384 IPsec
policies count as covering everything.

**Cost.** One thread and five descriptors per framing endpoint. A host above those limits is not framed.

**Test.** `test_too_many_marks_to_query_keep_a_connection_in_the_kernel` in `checker/tests/test_routing_policy.py`, and
`too_many_classes_are_not_listed`.

**Remains.** The kernel still runs a namespace's own rules and firewall in the thread that sends there, and a new IPsec policy costs the product of
flows and policies.

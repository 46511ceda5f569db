# `ping`, `doctor` and `stat` try only the first address of a host name

- **Found by** a model-run test of the operator's tools, with a dual-stack `localhost`.
- **Cause.** They took the resolver's first answer.
- **Fix.** They take the first address that accepts a connection.
- **Test.** `test_commands_use_the_address_of_a_host_name_that_answers`.

# The fence check skipped a successor that advertised another address

- **Found by** a model-run test of [the fix for lost SYNs](lost-syns-bypass-fence-check.md), of which it was a regression.
- **Symptom.** A receiver restarted on another node, advertised that node's port, and also answered at the fenced one. It delivered 10 of 10 messages of the superseded sender, in 8 of 8 runs.
- **Cause.** To keep a stranger from locking out other peers, that fix did not dial an advertised address for peers at other IP addresses, nor an address that was only stated.
- **Fix.** Every translated address is dialled for every later default-named peer. Only the meaning of silence depends on who chose the address.
- **Test.** `receiver_that_advertises_another_address_after_a_restart_is_found_at_the_first`.

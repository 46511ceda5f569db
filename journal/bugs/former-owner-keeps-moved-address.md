# A former owner kept a moved address

- **Found by** a model-run test of the fixes to names and addresses.
- **Symptom.** While a firewall dropped its new connections, a former owner confirmed 77 to 80 messages for an address that had moved over 10.5 s before.
- **Cause.** The [attempt to renew proofs with a full table](full-table-ends-established-flow.md).
- **Fix.** That attempt is undone.
- **Test.** `test_former_owner_gets_no_message_while_no_connection_reaches_the_new_one`.

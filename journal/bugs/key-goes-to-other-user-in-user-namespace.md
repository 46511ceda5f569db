# In a user namespace, a client gives its private key to another user's daemon

- **Found by** a model-run test of the operator's tools. The other user's daemon then authenticated as that principal.
- **Cause.** The kernel shows every unmapped user as the overflow user, so the listener equalled the directory's owner.
- **Fix.** Such a listener gets the key only if no group and no other user can write to the directory of the configured path, nor to that of its target. A first version checked only the target's directory, for every listener. A model-run test of that fix showed that any user could then get the key with a symbolic link.
- **Test.** `test_private_key_goes_to_an_unmapped_user_only_in_a_directory_that_no_other_can_write`, and `test_private_key_goes_only_to_a_daemon_that_owns_its_directory` for the link.

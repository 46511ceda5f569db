# A removed root stays trusted while the new certificate or key is invalid

- **Found by** a model-run review of the history. The documents stated it.
- **Cause.** The three files were adopted together or not at all, and only if the roots accepted the endpoint's own chain.
- **Fix.** After a refusal or a failed read, roots that parse and differ are adopted with the previous certificate and key. The error stays reported. A valid file with the wrong roots now ends all paths, as a removal must.
- **Test.** `removed_root_is_not_trusted_whatever_the_state_of_the_certificate_and_key`.

# A renewed certificate after the old one in the file is ignored

- **Found by** a model-run test of the operator's tools. The endpoint reported a reload, and was refused once the old one expired.
- **Cause.** The first certificate with the key's public key was the leaf.
- **Fix.** The leaf is the one that has begun and expires last, and the others leave the chain. One that begins later is considered at the next change of the files.
- **Test.** `latest_valid_certificate_of_the_key_is_the_leaf_in_any_order`.

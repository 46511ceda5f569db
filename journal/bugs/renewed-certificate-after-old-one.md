# A renewed certificate after the old one in the file is ignored

- **Found by** a model-run test of the operator's tools. The endpoint reported a reload, and was refused once the old one expired.
- **Cause.** The first certificate with the key's public key was the leaf.
- **Fix.** The leaf is the valid one that expires last, among those with the first valid one's principal, and the others leave the chain. The files are loaded again when a further one begins. A first version selected by dates alone, and only at a change of the files; a model-run test of that fix showed that an untrusted certificate then failed the bind, and one with another principal changed the identity. A second compared the chains' earliest expiries, which tie if the old intermediate ends with its leaf.
- **Test.** `latest_valid_certificate_of_the_key_is_the_leaf_in_any_order`, `later_certificate_of_the_key_displaces_no_leaf_if_it_is_untrusted_or_has_another_principal`, `appended_chain_outlasts_a_leaf_that_expires_with_its_intermediate`, `appended_renewal_is_adopted_when_it_begins`.

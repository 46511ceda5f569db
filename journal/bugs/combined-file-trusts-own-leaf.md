# With one file for all three settings, a leaf's key can issue any principal

- **Found by** a model-run test of connections. A replica signed a certificate for `admin` with its own key, and was accepted as `admin`.
- **Cause.** Every certificate of `trust_roots` became a trust anchor, and webpki reads neither an anchor's basic constraints nor its expiry. An intermediate in that file also outlived its root.
- **Fix.** Only authorities by OpenSSL's rule are anchors. In a file with a leaf and a root, the leaf's intermediates are none. Without any root they stay anchors, because bundles of a key, a leaf and its issuing authority are common.
- **Test.** `leaf_in_a_combined_file_issues_no_principal`, `intermediate_in_a_combined_file_is_trusted_only_through_its_root`.

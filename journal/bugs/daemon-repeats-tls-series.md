# The daemon repeats the TLS series of clients with one address

- **Found by** a model-run test of the operator's tools. A scraper keeps only one client's expiry.
- **Cause.** These gauges had only the label `address`.
- **Fix.** They have the labels of the client's first engine.
- **Test.** `test_daemon_labels_the_certificates_of_clients_with_one_address_apart`.

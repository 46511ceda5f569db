# One server could fail a client's streams to another

- **Found by** a model-run test of gRPC, by reading. A test then showed it.
- **Cause.** Keys are consecutive, and the first frame for an open call created its only early stream, whoever sent it. The true acceptor's reply then failed as malformed.
- **Fix.** Each sender gets its own early stream, and the reply selects one.
- **Test.** `frame_of_another_peer_does_not_fail_an_opening`.

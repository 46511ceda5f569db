# A blocked upload looked complete to the backend, or outlived its cancellation

- **Found by** a model-run test of the proxy. A killed client's upload ended regularly at a tonic backend in 30 of 30 runs. A grpcio backend still executed a cancelled RPC's messages after 15 s, and kept the stream of a dead peer.
- **Cause.** hyper resets a dropped request with CANCEL, which tonic presents as the regular end. After the response's head, its upload task watched neither the response nor the body while it waited for the window. At `--listen`, a dropped response let the upload finish, as it should for a tonic client.
- **Fix.** Dropping the backend's stream resets it at once, with INTERNAL_ERROR unless the request's end has been written. The listener cancels the RPC through `UploadHandle` when hyper drops an unfinished response.
- **Test.** `test_blocked_upload_ends_at_once_with_an_error`. `test_cancellation_of_a_complete_request_stays_a_cancellation` and `test_upload_outlasts_a_complete_response` guard what must not change.

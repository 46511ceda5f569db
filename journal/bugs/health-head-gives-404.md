# `HEAD /health` gives 404

- **Found by** a model-run test as a new user, with `curl -I`.
- **Cause.** Only GET was matched.
- **Fix.** HEAD gets the headers of GET on every path.
- **Test.** `head_request_gets_the_headers_of_a_get_request`.

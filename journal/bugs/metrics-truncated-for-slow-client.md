# The metrics listener cuts off a response after 1 s

- **Found by** a model-run test of the operator's tools. A daemon with 200 clients has a page of 2.7 MB, of which 1.5 to 1.9 passed a link of 10 Mb/s.
- **Cause.** The timeout covered the whole response.
- **Fix.** It covers a write without progress. The limit on connections still ends the oldest.
- **Test.** `client_that_keeps_reading_gets_a_page_that_outlasts_the_timeout`.

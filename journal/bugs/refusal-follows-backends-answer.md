# Sends failed although a load balancer's live backend had answered

- **Found by** a model-run test of the fixes to dial ports.
- **Symptom.** Behind a load balancer with one live backend of four, about twice as many sends failed as `unreachable` after that backend's start as at aa69945.
- **Cause.** A regression of [waiting out a closed port on ephemeral ports](refused-dials-exhaust-dial-ports.md). The answered connection was discarded, and the next dial, from a dial port, had to reach the live backend again. Its refusal failed the messages.
- **Fix.** After such an answer, a refused dial port fails no message. That ends after 16 refused dial ports in one series.
- **Cost.** If a port closes just after an answer, its sends fail two dials later, and at most 18.
- **Tests.** `messages_outlast_the_refusals_that_follow_a_backends_answer` and `answers_to_ephemeral_ports_delay_a_refusal_by_a_bounded_number_of_dials` in `crates/tframe-proto/src/connection/dialer/tests.rs`.

Failed sends after 10 starts of the backend, with a send every 10 ms. Each figure is one run on real processes.

| Balancer | aa69945 | Before | After |
| --- | --- | --- | --- |
| Round robin, 3 backends | 19 | 42 | 18 |
| Round robin, 4 backends | 48 | 78 | 12 |
| Random, 4 backends | 57 | 135 | 53 |
| Hash of the source port, 4 backends | over 500 | 114 | 50 |

The remaining sends fail because the balancer gave their dial to a closed port.

# With TLS, any accepted principal can stop a named endpoint (open)

- **Found by** a review of the design.
- **Symptom.** A peer with any accepted certificate reports a successor, and the endpoint stops for good. The least trusted principal can so stop the most important service.
- **Cause.** A report is authenticated as that of the peer. It carries no proof that the successor exists, or that it may have the name.
- **Possible fix.** Each incarnation signs its name, token and start, and a report carries that statement with its chain. An endpoint stops only for a later statement of its own name's principal. That changes the wire, and must reopen no stale delivery.
- **Test.** `report_of_a_successor_that_the_endpoint_would_not_accept_stops_nobody`, an expected failure.

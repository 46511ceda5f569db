# Renewing a certificate on an established connection

## The problem

A peer ends a connection when the chain of its handshake expires. So each connection was replaced shortly before that, and [the replacement failed messages](bugs/renewal-replaces-path.md), against the promise that a new certificate fails none.

## Options

| Option | Verdict |
| --- | --- |
| Dial first, and keep the old path until the new one has reached the same session | On paper. A load balancer that prefers another backend, or a full firewall table, never lets that dial succeed |
| Wait for the long messages in progress | On paper. It leaves the load balancer, and the wait ends at the expiry |
| A second TLS handshake inside the sealed path | On paper. It would renew the keys, but needs a change of keys on a live flow, a binding to the outer connection, and three flights on the engines |
| **Send the new chain, with its key's signature of a value that the connection exports** | Chosen. It is the construction of RFC 9261. One message, no state machine, and all cryptography on the thread `tframe-tls` |

The signature must name the connection. Otherwise the holder of a stolen old key could fetch the endpoint's renewal, and replay it to keep its own connections.

A receiver verifies a renewal only when the previous chain fails. So the order in which roots and certificates change does not matter, and a peer that floods renewals causes no verification.

## Costs

- A connection's keys no longer change with the certificate. They still advance every 4 GiB. Whoever has read them from the process's memory keeps that connection until it ends, and not only until the expiry.
- Each new certificate takes one signature per connection, at most 400 ms of them per review. A peer can make an endpoint hold 32 KiB per connection.
- A certificate that is replaced less than about 1.5 s before its expiry may reach the peer too late. The path then ends and is dialled again, as before.

# Review of mutual TLS

**Problem.** The [record layer](sealed-records.md) and the [exchange](tls-exchange.md) had been checked only by their authors.
A model that wrote none of that code reviewed it at 23596b01. This is no outside audit.

It read `tframe-tls`, `tframe-aead`, `wire/{cipher,sealed}`, `connection/{protection,handshake}`, the flows and streams, the
registry's admission and verdict, the daemon's transfer of credentials and the proxy's headers. It compared them with the source of
AWS-LC's AES-GCM, and with RFC 8446 (5.5, 7.1, 7.5) and RFC 9001 (6.3, 6.6) as far as public repositories quote them.

## Findings

The tests of findings 1, 3 and 4 failed before their fixes.

| | Finding | Fix | Test |
|---|---|---|---|
| 1, medium | An endpoint learns that an address is its own when its hello arrives at itself. A responder of **any accepted principal** could return that hello on a connection of its own, if the name was a default one. The endpoint then delivered its messages for that address to itself, under its own principal, and confirmed them, also against `expected_principals` | A hello counts as the endpoint's own only with the endpoint's principal | `another_principal_cannot_reflect_messages_to_their_sender` |
| 2, medium | An attached endpoint sent its **private key** to whatever listened at the daemon's path, and repeats that after each restart of the daemon. In `/tmp`, any user can listen there meanwhile | The listener must be root, the same user or the directory's owner | `test_private_key_goes_only_to_a_daemon_that_owns_its_directory` |
| 3, low | An initiator checked `allowed_principals` at the responder's hello. So a responder outside the list read the initiator's name, and its sealed `Reject` was believed | The check follows the exchange | `a_responder_that_is_not_allowed_gets_no_hello` |
| 4, low | A key of `expected_principals` with IPv4-mapped addresses matched nothing. Of two spellings of one subnet, one was ignored. Both failed open | Mapped subnets count as IPv4, and every spelling applies | Two tests in `tframe-tls/tests/tls/policy.rs` |
| 5, latent | A flow without ciphers is a plaintext flow. No input reaches that on a TLS connection, but only the order of states prevented it | An assertion | Every sealed test passes through it |
| 6, docs | The threat model lacked restored snapshots, name constraints, a root's expiry, and that `permissive` applies no policy to plaintext peers | Stated | |

## What holds

| Question | Answer |
|---|---|
| Nonces | One export for each connection, four secrets, and `PathSecrets` is consumed. `Sealer` refuses a position that does not rise. A record is sealed again only with the same MAC, and a new path has a new handshake. Records and segments share a key, and their associated data has different lengths |
| Confidentiality limit | QUIC's 2^23 packets assume 64 KiB each, which is 2^35 blocks. A key here covers 2^32 bytes in at most 2^27.7 units, so under 2^29 blocks |
| Integrity limit | 2^32 failures across all keys, against QUIC's 2^52. A stream ends at its first |
| Key update | A forged position can make a receiver derive the next key early. That is timing of a public value, once, and only authenticated progress discards a key |
| Channel binding | The exporter's secret covers the transcript up to the responder's `Finished`, so not the initiator's certificate. That travels under the handshake keys, and its signature covers the responder's certificate, so it cannot be relayed. The offers are the context, with a length prefix |
| Downgrade | `required` on either side refuses at the offer or the hello. A `Reject` without a MAC has one meaning. Only two `permissive` endpoints can be downgraded |
| Acknowledgments | Each follows its MAC, also for draining slots and closing paths. A duplicate's unverified length is cut to the bytes that have arrived |
| Secrets in output | No type with a key has a derived `Debug` that reaches it, and no PEM error quotes its input |
| `unsafe` | Each pointer comes with its length, the context never moves, and AWS-LC writes the whole output on success and on failure |

## Accepted

- The label `EXPORTER-tframe` is not registered, as RFC 5705 asks of labels without the prefix `EXPERIMENTAL`. ALPN keeps other protocols off these connections.
- Copies of key material stay on stacks, inside AWS-LC and ring too, and copies of an attached endpoint's PEM text in freed memory.
- Any accepted peer can stop a named endpoint by reporting a successor. A proof would need a statement that the successor signs, and a
  rule for ordering it. `allowed_principals` limits who can.

## Tests that were missing

| Gap | Now |
|---|---|
| Forgery ran on one scripted pair, without timestamps, pings and claim answers | The network model forges every field, and `tframe faults --tls --forge` adds that to every other fault |
| No test sent frames in a wrong order before the authentication | 300 seeded sequences of captured and mutated frames, with valid checksums |
| No rollout or rollback | Eight restarts through all modes |
| `doctor` was tested for four causes | Fifteen |

# Credentials and the TLS exchange

**Problem.** Any host that can connect can take a name, and one `Reject` frame stops a named endpoint.
[Sealed paths](sealed-records.md) need secrets that only an authenticated peer has. `tframe-tls` provides
them, behind the trait `Authenticator`, so the protocol core reads no certificate or wall clock.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Key exchange | A pre-shared fleet key proves no name. Noise has no certificates, so users' existing authorities would not work | TLS 1.3 from rustls, and its exporter. The TLS connection carries no data |
| Where it lives | In `tframe-proto`, which has no clock or randomness. In `tframe` | A crate of its own, for the library, the simulator and `doctor`. Its tests build without the lab |
| Group | X25519: 3,760/3,850 handshakes per core-second (client/server, P-256, a 2.1 GHz Xeon). X25519MLKEM768: 3,160/3,450 | The hybrid, for 13% |
| Resumption | 8,190/9,720 per core-second | Off. It does not help a cold start, and it skips the verification of chains |
| Suite | A setting that must be equal on both sides | A minimum. TLS negotiates, and sealing follows the result |
| The server's name | A dial knows only an address | Any chain under the roots is accepted, and `Policy` then checks the principal against the hello's name and the address. So the roots must be private |
| Reading certificates | webpki lists names, but not the expiry, and it skips malformed names | `x509-cert`, only after webpki has verified the chain |

The flights have about 1,400, 2,300 and 1,030 bytes with P-256 and one intermediate. Both sides together took
2.0 to 2.2 ms (medians of three runs; at best 1.6 ms) in the test profile on a busy EPYC guest, and 0.76 ms in an optimized build on the Xeon,
with rustls alone. The target is 0.9 ms, and this crate has not been measured on an idle machine.

## Where the first design was wrong or silent

| First design | Problem | Now |
| --- | --- | --- |
| Drop the rustls connection after the export | A TLS 1.3 client finishes before the server judges its certificate. The alert is encrypted, so the client could never say why it was refused | The initiator keeps the `Exchange` until a sealed record arrives. The secrets are returned once |
| ALPN `tframe` | rustls completes a handshake in which one side omits ALPN | Checked before the export |
| A name is `principal#instance` | A URI may contain `#`, so `spiffe://a/b#1` would own an instance of `spiffe://a/b`. A URI without a scheme could look like a default name | Neither is a principal |
| `name_owners` assigns prefixes | A name could have two owners, who would supersede each other | The longest matching prefix is exclusive, also against the principal of that name |
| A path ends when its peer's chain expires | A chain may include an expired cross-signature that verification did not use | At the first expiry among the certificates that were valid, the chain is verified again |
| An empty `allowed_principals` | Removing the last entry would allow everyone | Absent allows all, and empty none |

Loading verifies the endpoint's own chain in both roles, so an expired certificate, a missing intermediate or a
missing key usage fails with its path instead of at every peer. The roots must therefore include the endpoint's own.
The PEM parser's errors quote the offending line, which may be key material, so they are replaced.

## Wiring it into an endpoint

| Question | Options | Choice |
| --- | --- | --- |
| Authenticating the offers | A last field of `Hello` that repeats them. The exporter's context | The context: no field, no comparison to forget, and it covers bytes that this version does not understand |
| Where the principal lives | A parameter of each admission. A field of the received `Hello` that is not on the wire | The field, because both hellos already reach the verdict, the claim and the identity |
| An endpoint's files and the daemon | Paths, which the daemon would open with its own privileges. Contents over a second connection. Contents on the control socket | The control socket. A second connection races with a reattachment. The daemon refuses a `[tls]` table of its own, which would otherwise look as if it protected clients |
| Noticing new files | inotify. Polling | Polling, which also follows a swapped symbolic link. Two equal readings are needed, because a partly written file of roots is valid and would end paths |
| After a change of roots | Reconnect every path, which costs 0.3 core-seconds for 799 peers. Verify the stored chains on the engines, one in a pass. Verify them on a thread | The thread. An engine reads one flag every 250 ms. Paths end 0.9 to 1.2 s after the file changes |
| Fixed secrets for `faults` | Keep them beside TLS, or run real TLS | Real TLS with Ed25519, whose flights have one length. 400 seeds still take seconds |

Holes that were found while wiring it, each now with a test in `tests/connections/tls.rs`:

- Default names were exempt from the name check, and any name counted as default if it ended in `@` and its own
  incarnation. So anyone could take `spiffe://…/search#1@0123…`. Only `ADDRESS@INCARNATION` is exempt now.
- Believing only authenticated reports of a supersession was not enough. A plaintext process could take the name at a
  permissive third party, which then stopped the owner over a sealed path. Such a successor now replaces only a silent
  owner, and does not supersede it.
- `expected_principals` was checked at the responder's hello. A dial that is redirected to the endpoint itself gets no hello,
  so the endpoint confirmed its own messages for that address. The check now follows the exchange.
- A refused initiator's sealed hello failed at the responder, whose reset discarded the alert. A refused stream is no longer parsed.
- The PEM parser silently skips a section after a byte order mark, or after `cat` of a file without a final line feed.
  In `trust_roots` that drops a root. The text is normalized first.

## Many handshakes at once

A pass served up to 64 streams, and a flight takes about 0.25 ms, so packets and timers could wait 16 ms. A pass now ends its
streams after one flight. With `tframe sim --hosts 800 --workload incast --cold --tls`, fallbacks fell from 258 to 0, and the
last message arrives after 0.45 s instead of 0.53 (plaintext: 0.02). The simulator's charge moved from a path's
opening to each flight in the same change, so the gain of either alone is unknown.

A process's first handshake stalled its engine for 40 ms, in which AWS-LC gathered CPU jitter for its generator. That is
above the 15 ms at which a peer counts as distant. Loading the credentials now makes the first draw. Building with
`AWS_LC_SYS_NO_JITTER_ENTROPY=1` would remove the cost, but a library cannot set that for its users.

The flights still run on the engine that accepts them. A thread for them needs the handshake to hold a sealed hello until its
secrets exist, and was not built.

Wrong guess: that 9 to 83 of the rig's 799 sessions started in fallback because their peers' flights shared one thread. After the
early draw, three runs had none.

## Checks

- With `--tls`, the outside checker's fallback, middlebox, conntrack, fault, incarnation and head-of-line tests passed 147 of 150. One
  looks for the payload in a capture. One sets the clock back an hour, before its certificate's start. One saw a second SYN under
  CPU load, which plaintext runs of it also fail under.
- libFuzzer ran `tls` 199,000 times and `pem` 522,000 times, without a finding.
- The [review](security-review.md) found four further holes.

## Limits

- A root's own expiry is not checked, as in webpki. Revocation lists are not read.
- An intermediate that is constrained only in DNS names can still issue any URI principal.

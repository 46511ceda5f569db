# Credentials and the TLS exchange

**Problem.** Any host that can connect can take a name, and one `Reject` frame stops a named endpoint.
[Sealed paths](sealed-records.md) need secrets that only an authenticated peer has. `tframe-tls` provides
them. It does no I/O, and nothing uses it until the handshake carries its bytes.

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

## Limits

- A root's own expiry is not checked, as in webpki. Revocation lists are not read.
- An intermediate that is constrained only in DNS names can still issue any URI principal.

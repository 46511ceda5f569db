# Address claims

## The problem

A pair stays on one firewall entry only if each side sends to the other's address over the one flow. A
stated address was believed from any port of that IP address, so a wrong `advertised_address` diverted
another endpoint's messages.

| Option | Result |
| --- | --- |
| Dial every claimed address | Proof, but a closed entry stays for 10 s. By arithmetic, 59,904 pairs then need 119,808 entries of 64,000. Kept as `trust_address_claims = false` |
| Dial from the listening port | Not built: NAT changes the port |
| Dial back within a budget, and trust beyond it | Not built: a peer can exhaust the budget |
| **Dial back unless the claimant was just dialled there by someone else** | Stops wrong and stale settings. Modified software on the same IP address can still lie |

One dial back verifies the claimant for all its peers. `tframe scenario firewall --small` peaks at 100
entries for 100 pairs, also when all fall back at once (simulated).

## Open

`tframe sim --hosts 1000 --cold --duration-ms 10` filled all 64,000 entries and failed 51,089 of 20
million messages (simulated, commit 841344f). About 650 flows were extra subflows. The shares of
simultaneous dials and of dials back have not been separated.

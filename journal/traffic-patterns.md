# Traffic patterns in the fault simulator

The default schedules missed bugs that real processes showed. Their bursts may fail under most faults, and then every pair probes in both directions, which repairs a session that only one side could have used.

`--traffic` leaves those seeds alone. Each pattern draws only faults under which its messages must succeed, gives each message a time limit, and starts the probes afterwards.

Failing seeds among the first 400 (60 for cancellations), with the new simulator on the protocol code of aa69945:

| Pattern | Failing | Since then |
|---|---|---|
| `sparse-sends` | 40 | Passes |
| `long-timeouts` | 10 | Passes |
| `periodic-readers` | 2 | Passes |
| `many-cancellations` | 19 | Passes after [one more fix](bugs/cancellation-overtakes-request.md) |
| `nat-client` | 1 | Passes |
| `firewalled-client` | 84 | Passes |
| `firewalled-client-strict` | 204 | See [the bug](bugs/one-way-firewall-no-redial.md) |
| `full-table` | 0 | Passes |
| `full-table-by-address` | 122 | See [the bug](bugs/full-table-ends-established-flow.md) |
| `flow-churn` | 1 | See [the bug](bugs/fail-fast-fails-in-churn.md) |

The first drafts demanded more than is promised, and were corrected:

- A reader that tries one dequeue per period never gets a message whose lease has ended. It now waits 50 ms, as `try_recv` does.
- A slow reader's queue counts as overload, so its senders accept delay, as the `_when_ready` methods do.
- A sparse send can be the first to exceed a path's MTU, so all have one length. Kernel TCP does not cross an MTU black hole at all, so schedules with both faults send 100 bytes.

`firewalled-client` also sends nothing during faults if the firewall resets SYNs. Until the client notices a lost flow, the server takes those resets for its exit, and fails the messages. The strict pattern includes that case.

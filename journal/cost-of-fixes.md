# What the fixes cost

aa69945 and 5b6ce7f ran alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC virtual machine. Each figure is the median, with the range.
5b6ce7f lacks the later fixes to fallback and draining.

| Command | Figure | aa69945 | 5b6ce7f |
| --- | --- | --- | --- |
| `demo` | Short p99, µs | 285 (281–289) | 285 (281–289) |
| `bench --hosts 4 --link-gbps 10 --attach vhost --cores 3` | Short p99, µs | 129 (107–57,672) | 121 (114–130) |
| `rate` | Thousand calls/s | 274 (201–274) | 269 (264–278) |
| `rate --device dpdk` | Thousand calls/s | 1,382 (1,336–1,428) | 1,383 (1,233–1,418) |
| `rate --device dpdk --interface tokio` | Thousand calls/s | 737 (477–821) | 758 (602–776) |
| `rate --peers 1 --size 4194304` | Calls/s | 370 (361–378) | 369 (358–556) |
| `rate` | Bytes of memory per peer, fixed costs included | 4,264 (4,254–4,280) | 5,048 (5,038–5,048) |

Every run of `demo` and `bench` delivered every message. Only the memory per peer changed by more than the range.
At 6f07574, which has every fix, three more alternated runs of that `bench` each delivered all 6,405,845 messages once and intact, with a short p99 of 130 µs (122–138) against 228 (157–545) at aa69945.
The `rate` figures were not recorded at that commit, so they lack the cost of [one allocation per request](bug-cancellation-is-forgotten.md).
Each bug's file states what its fix costs in availability.

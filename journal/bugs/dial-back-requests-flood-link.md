# Dial-back requests flooded a slow link

- **Found by** a model-run test of the [dial-back check](evicted-one-way-client-never-redials.md), on real processes.
- **Symptom.** Five named endpoints with a `flow_budget` of 2 on 500 kb/s links confirmed 219 to 528 of 800 fail-fast sends. At aa69945 they confirmed 736 and 744.
- **Cause.** A regression. Each eviction attempt sent another `DialBack` request on every named path without a result, and each result caused another attempt. A capture had 13,000 short records instead of 3,600. Their queue delayed SYNs beyond the dial timeout.
- **Fix.** Evictions repeat a path's request only after 300 ms. Three runs confirmed 704 to 719 sends. The churn itself takes about 80% of these links, so some dials still time out, as at aa69945.
- **Test.** `repeated_eviction_attempts_send_one_dial_back_request` in `crates/tframe-proto/src/engine/tests/open_work.rs` (20 requests without the fix).

# Conflicts between documents

A model-run reading of the documents at aa69945 found nine pairs of statements that disagreed. Each was settled for the
stronger statement unless that cannot be kept.

| Stronger statement | Other statement | Decision |
| --- | --- | --- |
| A send to a draining endpoint waits | It fails as `unreachable` | Each described one case: a send fails with delivery `no` while the pair's path drains, and waits once that path has closed. A first wording said that every connected peer's send fails at once; a model-run test showed that an idle path closes within milliseconds. Neither is stronger, because waiting delays a failover, and programs rely on both. Both documents now name their case |
| A bind returns at once | It waits 1 s for the port, 10 s for a link, or 3 to 5 s for the daemon | It returns at once whenever it can succeed at once. A bind reports whether it has the port, so without the waits a restart after SIGKILL, or beside a restarting daemon, would fail instead |
| Capabilities are needed only to open the devices | They are needed in a VRF, on link-local addresses and for in-window RSTs | Linux checks the capability on each new socket, and each handshake needs a new socket. Only a privileged process could keep the stronger statement, which is the daemon |
| DPDK 22.11 or later | 23.11 and later | 22.11 or later. CI tests with 22.11 and links with a current version |
| `drop_capabilities` drops all capabilities | A DPDK thread keeps them | A port can be reopened after a reset only inside the process that uses it, and only with capabilities. Dropping them would break that promise, so the setting names the exception |
| Load balancers cause no fallback | Proxy modes do | A proxy ends the TCP connection and builds new headers, so no header field of the sender reaches the receiver. It also forwards bytes only in order, so a hole in a long message holds every short one behind it. No system can frame through one, and so the promise names load balancers that forward packets. The fallback promise has always covered proxies, as `test_haproxy_as_the_destination` checks |
| A stray RST costs at most a resend | It costs a new flow | At most a resend. The new flow was [a bug](bugs/stray-reset-replaces-flow.md) |
| Flows outlive pauses of 10 s | Each engine resets one stalled flow per second | Where pings are filtered, a paused peer and a blocked flow look the same until a new flow is tried. Never trying one would break the fallback within one second. No message fails by the reset |
| A send to a closed port fails at once | A dead DPDK endpoint gives timeouts | A DPDK process is its address's only network stack, so its death is that of a host, and nothing is left to send a RST. Applications that attach to a DPDK daemon do leave a closed port |

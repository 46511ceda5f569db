# The proxy owns each backend stream

Fourteen reproduced bugs had one cause: all peers shared one connection through hyper's client, which hides whether a stream is open, how it is reset, and when its data has left.
The worst were [a stale write](bugs/proxy-sends-expired-rpc.md) and [a truncated upload that looked complete](bugs/proxy-mishandles-blocked-upload.md). The proxy now uses `h2` 0.4.21 directly.
The rejected options below were rejected by reading the sources of `h2`, hyper and tonic, and were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who shares a connection? | Nobody: one for each connection at a peer's `--listen`, up to 64 | One for each peer: two programs behind one proxy would still share tonic's window of 1 MiB and its limit of 20 resets |
| Where does an RPC wait for a stream? | In `poll_ready`, in the proxy's own queue | `SendRequest::ready`: it waits only after a stream has been queued, and `h2` sends a queued stream's head and data even after its reset |
| When is data queued? | Only with capacity, which only an open stream has | At once with the head. That saves a write, but the head may still wait for a full socket, and the reset then leaves the data queued |
| Which reset? | INTERNAL_ERROR until the request's end has left `h2`'s queue, then CANCEL | Always INTERNAL_ERROR: an ordinary cancellation would look like a fault to the backend |
| A stream that the backend refuses | Undelivered. The balancer repeats a complete request, and otherwise the client gets REFUSED_STREAM | Replaying it in the proxy, which needs a copy of every request until its response |
| How is a stopped backend found? | A SETTINGS frame after 0.2 s without input. Any input ends the silence | PING: gRPC servers close the connection for frequent ones. A test connection: a full accept queue would stop healthy connections |
| What happens meanwhile? | New RPCs wait and keep their calls, so the balancer sees a silent replica. Refusals start after 20 s | Refusing at once: a client with one target would fail during any long pause of a single-threaded backend |
| When does an attempt succeed? | Still at `Accepted`, which now waits until the service is ready, for up to 6 s. A later `UNAVAILABLE` still excludes the replica | At the response's head: [one long poll](replica-set.md) would make its replica look silent, and a replica that gets no calls never stops looking so |
| A failure within a response message | The incomplete message is held back and dropped | A reset: only REFUSED_STREAM means `UNAVAILABLE`, and clients repeat the RPC after it. Closing the client's connection fails its other RPCs |
| When has a request's frame been read? | When its reader drops it or asks for the next | Only at its drop: a handler that collects a body would deadlock at the window. Only at the next poll: a handler that reads one message would count for ever |

## Cost

Wall-clock on four shared, busy cores: `benchmarks/grpc_comparison.py`, four alternated runs of 2 s, with each run's figure.

| Case | Before | After |
|---|---|---|
| Two proxies, 1,000 calls/s: p50 in µs | 991, 602, 777, 613 | 1,037, 617, 927, 750 |
| The same on loopback, three runs | 652, 531, 743 | 607, 628, 853 |
| Two proxies on loopback, 64 open: thousand calls/s | 19.1, 19.4, 22.7 | 21.1, 18.8, 21.7 |
| Two proxies, `DoGet` of 1 MB batches: Gb/s | 3.6, 4.6, 3.9, 3.8 | 3.6, 4.8, 3.7, 3.9 |
| No proxy, 256 open: thousand calls/s | 208, 244, 237, 273 | 222, 258, 227, 229 |
| No proxy, `DoPut`: Gb/s | 9.9, 12.8, 12.4, 12.7 | 12.4, 12.5, 13.4, 11.6 |

The p50 through the proxies was higher in six of seven pairs, by a median of 15%, with the same number of writes for each call. That is within the spread of either version, and was not traced.
A client's first RPC also waits for its backend connection, and a response message is no longer passed on before its end.

## What remains

- A request that is in the backend's socket when it pauses is executed later, as over plain HTTP/2.
- A replica whose handlers hang while its HTTP/2 layer answers is not avoided by RPCs that are not idempotent. From outside, they are long polls.

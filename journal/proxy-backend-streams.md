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
| When does an attempt succeed? | Still at `Accepted`, which now waits until the service is ready, for up to 6 s | At the response's head: [one long poll](replica-set.md) would make its replica look silent, and a replica that gets no calls never stops looking so |
| A failure within a response message | The incomplete message is held back and dropped | A reset: only REFUSED_STREAM means `UNAVAILABLE`, and clients repeat the RPC after it. Closing the client's connection fails its other RPCs |
| When has a request's frame been read? | When its reader drops it or asks for the next | Only at its drop: a handler that collects a body would deadlock at the window. Only at the next poll: a handler that reads one message would count for ever |

## What remains

- A request that is in the backend's socket when it pauses is executed later, as over plain HTTP/2.
- A replica whose handlers hang, or fail after 100 ms, while its HTTP/2 layer answers is not avoided by RPCs that are not idempotent. From outside, they are long polls.

# Cancelling the requests of a dead caller

**Problem.** After SIGKILL of a caller with a timeout of an hour, `is_cancelled` stayed false for the 40 s that were observed, also
after its successor had connected. HTTP/2 cancels at once. A framed flow has no socket that the kernel would reset, the server sends nothing
while it works, and only the caller's own frames cancelled a request.

**Decision.** The server cancels on evidence or after a long silence, and refuses each cancelled request. A wrong verdict is then an explicit
failure for the caller, and never a call that waits for a handler which has been dropped.

| Evidence | Rule |
| --- | --- |
| A successor, a new session, or an orderly close of a closing peer | At once |
| A refused dial, at an address that this side had dialled or on this host | At once |
| A refused dial, after a passed dial-back check or an accepted dial | Unless the peer redials within 400 ms of the loss |
| A refused dial after a reset, before that check | The same |
| A reset alone | None: a firewall that has lost its table resets too |
| A refused dial after a failed check | None until the existing rule fails the peer's messages: a firewall refuses for a live peer |
| Silence | After `silence_timeout_s`. No fact tells a dead host from a pause |

A caller with an open call was never silent for the 300 ms that started its dial-back check. Its echo requests now carry that request too, and the server starts the check itself when a request stays open.

**The probe.** The server asks for an echo after 200 ms of silence while a request is open. A test per request or per transmission would cost the fast path
instructions, so the interval is chosen whenever the session's timer fires. A live caller already asks about as often, so an open call costs few more packets.

**The server's own pause** would look like silence. So a peer has at least 2 s from the loss of its path, and from a timer that fires late.

**Measured** (wall-clock, seven runs on three busy cores, with the caller's `Poller` dropped just after its request): 411 to 445 ms on veth,
299 to 600 ms on loopback, and 400 to 402 ms over kernel TCP. In one further run, beside a build, veth took the whole silence timeout. The likely
cause is that the slow exit sent [no reset before the flow stalled, with no dial-back check yet](bugs/unchecked-dead-caller-waits-for-silence.md). An accepted dial has counted since.

**Left.** A caller behind NAT has no address to dial, so only silence cancels its requests. The same holds for one that was never checked,
sends no reset and accepts no dial: it looks like a paused caller behind a rejecting firewall.

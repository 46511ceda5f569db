# Promises on load that were narrowed

A model-run comparison of the documents with their history found five. None has its earlier wording back.

| Earlier promise | Can a system keep it? | State |
| --- | --- | --- |
| "Without faults or overload, none fails" | Only if "overload" includes every exhausted resource. A process without CPU time, a full link or a full firewall table cannot deliver by a timeout, and the brief requires a failure then. The present wording lists those three | The same promise, stated exactly. Failures that a better implementation would avoid remain bugs: [cold start](bugs/cold-start-fails-calls.md), [load start](bugs/load-start-refuses-sends.md) and [slow links](bugs/long-messages-fail-on-busy-slow-link.md) |
| An overload refuses a short send "at once", on every interface | Not always. A handle accepts a send on another thread or in another process than its engine, which may learn of the overload after that. Only a round trip per send would exclude a later refusal. The `_when_ready` methods exist to wait instead of being refused | The refusal follows as an outcome with delivery `no`, within one pass of the engine. Telling the handles of a throttle would make most refusals immediate; that is not built |
| A slow reader whose senders have time "loses nothing" | Not for new sends: memory is bounded, and the fourth promise requires refusals past capacity. It can hold for a sender that stays within the limits, but not together with refusal by delay, because a closed loop looks like an overload until it reaches its limit | Holds for queued messages and the `_when_ready` methods. Otherwise it is [an open bug](bugs/closed-loop-refused-by-slow-reader.md) |
| The last drop waits for "every send and reply" | Yes | [An open bug](bugs/drop-abandons-replies.md) |
| No expired message is delivered | Not if delivery means the application's action: a process can be stopped between its last reading of the clock and its next instruction | The promise holds at the dequeue, and the limit names the rest. The two late deliveries among 18 million had [other causes](overload.md#deadlines-that-hold), which are fixed. Every checker test looks for late deliveries, but that run was not repeated at its size |

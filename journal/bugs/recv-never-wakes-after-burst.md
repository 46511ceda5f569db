# `recv` sleeps on a full inbox after a burst

**Found by** a model-run test of the library. With defaults, about 1 in 100 bursts of 8,000 messages of 1,000 bytes left `recv` asleep with hundreds of messages in the inbox, and those sends timed out.

**Cause.** The window can exceed the completion queue, whose excess waits in an overflow list. The engine's thread announced all reported messages, also those in the
overflow. A receiver used its notification, found nothing and slept. When the overflow was published the count was unchanged, so nobody was notified.

**Fix.** Each publication from the overflow wakes the waiting receivers.

A reading of the other waits found a related case. `serve` kept its pending `recv` while too many replies waited, and so held a notification that another receiver needed. It now drops that `recv`. This case has no test.

**Cost.** Spurious wake-ups while the queue overflows. Not measured.

**Test.** `message_that_leaves_the_overflow_wakes_a_receiver` forces the order of events.

# `try_recv` consumes another future's wake-up

**Found by** a model-run test of the library. Under `block_on`, a call that was selected with a loop of `recv` and `try_recv` never completed.

**Cause.** `try_recv` waits briefly while an engine has a backlog. That nested wait shares the thread's waker, and cleared a notification that was meant for the outer future.
It also used `thread::park`, and so could take the park token of another executor.

**Fix.** A nested wait repeats the wake-up that it consumed. Waits use their own parker.

**Cost.** At most one further poll of the outer future per nested wait.

**Tests.** `nested_wait_keeps_the_wake_up_of_the_outer_future` and `wait_keeps_the_park_token_of_another_executor`.

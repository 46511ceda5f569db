# Blocking methods panic in thread-local destructors

**Found by** model-written work on language bindings, which shut an endpoint down from an `atexit` handler.

**Cause.** `block_on` kept its waker and spin policy in thread-local variables, and panicked once those had been destroyed. A panic in a destructor aborts the process.

**Fix.** Such a wait creates its own state, and borrows no engine.

**Cost.** None for other waits.

**Test.** `blocking_shutdown_works_in_a_thread_local_destructor`.

# A superseded endpoint reported its outcomes late

- **Found by** `test_promises_hold_while_names_and_addresses_move` on a loaded machine, and once by the history check.
- **Symptom.** A send with a timeout of 50 ms failed as `superseded` after 1.97 s.
- **Cause.** By reading: the engine's thread closed the device before the application could dequeue the failures. Detaching the device's programs waits for the kernel's RTNL lock, which other namespaces' changes held for seconds.
- **Fix.** The engine's thread closes the ports, and another thread the device. Dropping the poller waits for that thread, so an `Endpoint` publishes its last outcomes first.
- **Test.** The checker's rule that every outcome comes by its timeout. No test holds the lock on purpose, because that would stall every other test on the machine.

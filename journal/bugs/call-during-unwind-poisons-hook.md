# A call during unwinding made later loans panic

- **Found by** a model-run test of the library. aa69945 has it too.
- **Symptom.** A destructor awaited calls on a tokio runtime during a panic. The library panicked too, and again at each later loan of an engine to tokio. No call failed.
- **Cause.** The process's first loan wraps the panic hook inside a `Once`. A thread that unwinds cannot replace the hook, and that panic poisoned the `Once`.
- **Fix.** Such a thread declines the loan, and the engine's own thread continues.
- **Test.** `first_loan_during_unwinding_causes_no_panic`.

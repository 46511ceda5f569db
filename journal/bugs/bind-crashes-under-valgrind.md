# A bind crashes under valgrind

- **Found by** a model-run test of the C interface.
- **Cause.** rustix took the vDSO's address from the kernel's auxiliary vector, and valgrind has unmapped it.
- **Fix.** rustix's feature `use-libc-auxv`.
- **Test.** `test_endpoint_binds_under_valgrind`.

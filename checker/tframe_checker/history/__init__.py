"""The history check: six programs on the library, from `checker/history`, under random faults."""

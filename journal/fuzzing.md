# Fuzzing

**Problem.** The parsers had only seeded random tests, and random bytes rarely form a hello or a valid
TCP option list.

`cargo-fuzz` was chosen over `bolero`, which was not tried, because it adds no dependency to the core
and runs on stable Rust without a sanitizer. The checks are plain functions, so `cargo test` runs them
too. A fuzzer cannot guess a record's checksum, so `record` and `flow` seal their own records.

Each target ran for 2 minutes, then for 7 with value profiling, on inputs of up to 600 bytes and with
debug assertions. None found a defect.

| Target | Executions | Edges covered |
|---|---|---|
| `packet` | 87,685,507 | 152 |
| `record` | 96,095,724 | 52 |
| `frames` | 43,653,212 | 1,046 |
| `stream` | 12,310,886 | 85 |
| `flow` | 1,182,196 | 1,016 |

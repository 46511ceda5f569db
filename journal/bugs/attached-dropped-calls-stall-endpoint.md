# Dropping many calls stopped an attached endpoint

- **Found by** a model-run test of the daemon, on real processes.
- **Symptom.** After 60,000 dropped calls, a message with a timeout of 1 s failed after 4.8 s.
- **Cause.** Each cancellation scanned the table of open sends for the application's tag.
- **Fix.** The first cancellation builds an index, which is dropped once it has doubled.
- **Cost.** One tree insertion per send while the index exists.
- **Tests.** `tag_index_follows_the_sends_and_stays_bounded` in `crates/tframe/src/attached/sends.rs`.

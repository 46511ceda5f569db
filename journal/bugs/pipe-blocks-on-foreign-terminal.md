# `pipe` blocked on another user's terminal

- **Found by** a model-run test of the library, as a regression of the fix in `pipe-shared-output-expired.md`.
- **Symptom.** With an unread terminal that it could not open again, `pipe` stopped answering its peers.
- **Cause.** It wrote 4,096 bytes after `POLLOUT`, which only a pipe guarantees to take.
- **Fix.** A terminal gets at most 256 bytes, and a line feed alone.
- **Cost.** More system calls on such a terminal.
- **Test.** `shared_terminal_fills_without_blocking`.

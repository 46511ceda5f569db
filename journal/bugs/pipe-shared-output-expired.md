# `pipe` delivered expired messages when it shared its output

- **Found by** a model-run test of the operator's tools.
- **Symptom.** Two `pipe` processes shared standard output, and the first exited. When the reader then stopped, the other no longer answered its peers, and later began `received` lines seconds after their timeout.
- **Cause.** `pipe` set `O_NONBLOCK` on the shared open file description, and restored the old flags at exit, for every process. The survivor's next batch blocked after its lease check.
- **Fix.** `NonBlockingWriter` changes no shared flag. It opens a pipe or terminal again through `/proc/self/fd`, and uses `MSG_DONTWAIT` on a socket. Where it cannot open the descriptor, as with another user's pipe, it uses `RWF_NOWAIT`. Where the kernel lacks that too, it polls and writes at most `PIPE_BUF` bytes.
- **Limit.** In that last case, such as another user's named pipe or terminal, a write can still block: if another writer takes the room between the poll and the write, or a terminal has less.
- **Cost.** Two more system calls per 4 KiB in that last case. It was not measured.
- **Tests.** `blocked_output_keeps_the_engine_running_after_another_writer_exits` in `crates/tframe-cli/tests/commands/pipe.rs`, and the unit test in `pipe/writer.rs`.

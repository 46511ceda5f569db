# One warning blocks the engine while standard error is full

- **Found by** a model-run test of the operator's tools. A `pipe` with a stopped reader answered no peer after it had refused one, and ignored SIGTERM.
- **Cause.** The logger made blocking writes on the thread that logged, which is an engine's. The daemon, `proxy` and `fleet` had the same logger.
- **Fix.** A thread writes the lines from a queue of 1 MiB, and the excess is dropped and counted. tracing-appender was not used, because `pipe` must take the lines itself. The final error takes the queue too, because a superseded process otherwise did not exit; without a thread to write it, the main thread does. A line can now be missing after SIGKILL.
- **Test.** `full_standard_error_blocks_neither_the_engine_nor_the_exit`, `failed_command_exits_although_standard_error_is_full`, `test_command_reports_its_error_at_the_limit_on_threads`.

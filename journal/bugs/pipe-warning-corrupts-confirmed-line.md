# A warning lands inside the line of a confirmed message

- **Found by** a model-run test of the operator's tools. With a `[tls]` table and `2>&1`, 2 or 3 of 20 confirmed messages had a warning inside their base64.
- **Cause.** The logger wrote to standard error directly, while `Output` writes a line in parts.
- **Fix.** Log lines enter a queue. If both descriptors are one file, `pipe` starts no writer, and `Output` takes the lines between events.
- **Test.** `warning_follows_the_partly_written_line_of_a_shared_output`.

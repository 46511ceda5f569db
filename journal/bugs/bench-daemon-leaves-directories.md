# `bench --daemon` left directories

- **Found by** a model-run test of the operator's tools. Only the bug's name was kept, so it was reproduced from that.
- **Symptom.** Each host of each run left a directory with a socket in `TMPDIR`. A killed `rate --daemon-clients` had the same code.
- **Cause.** Hosts end by SIGKILL, so no destructor ran.
- **Fix.** The directory is removed once the daemon listens, and clients reach the socket through an `O_PATH` descriptor. Removing it after the attachment failed, because each status request connects again.
- **Test.** `daemons_leave_no_directory`.

# `fleet merge --expect-no-faults` accepted a machine that was paused throughout

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A sender was stopped from before the start until after the end. It made no call, and the merge exited 0.
- **Cause.** The record that it wrote on resuming marked the phase as complete.
- **Fix.** A phase is incomplete if pauses cover more than half of its traffic. Shorter ones are only counted, because a busy machine can cause them.
- **Test.** `only_a_file_from_the_start_to_the_end_of_a_framed_phase_is_complete`.

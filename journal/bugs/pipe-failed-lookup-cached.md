# One failed look-up failed sends for 10 s

- **Found by** a model-run test of the operator's tools.
- **Symptom:** After one SERVFAIL, sends to that host name failed as `unreachable` for 10 s.
- **Cause:** Errors had the same cache lifetime as addresses.
- **Fix:** An error lasts 250 ms, which lets the sends that waited read it, and limits a wrong name to four look-ups a second. Keeping the last address through a failed refresh was rejected: the system's resolver does not tell this code a withdrawn name from a temporary failure.
- **Test:** `test_failed_look_up_is_repeated`.

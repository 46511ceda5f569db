# Peers that keep redialling held a finished drain until its timeout (fixed)

- **Found by** a model-run test of the daemon. Embedded endpoints and aa69945 have it too.
- **Symptom.** 32 or 64 `Poller`s, polled every 10 to 51 ms, kept sending to an endpoint that sent nothing. Its drain took 5.2 to 5.4 s (8 of 8 runs), against 0.5 s if they had stopped before. Embedded, about 3,300 sends failed as `unreachable` with delivery `no`. With a daemon, 64 to 73 sends of an unrelated client timed out. Five other runs, with equal poll intervals or blocking peers, took at most 0.5 s.
- **Cause** (from the code). Each refused hello leaves a closing path until the peer closes or 50 ms pass, and the peer redials after about 20 ms. `drain_peers` needs a moment without a closing path (`has_unfinished`). With enough late peers out of phase, there is none.
- **Fix.** The closing path of a refused hello counts only until its rejection is written.
- **Tests.** `drain_ends_while_periodically_polled_peers_redial` in `crates/tframe-proto/tests/connections/drains.rs`, and `drain_ends_while_prompt_peers_redial` its control. In that simulation 16 peers held the drain, and 8 prolonged it by 0.3 s.

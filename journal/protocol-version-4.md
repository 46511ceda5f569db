# Protocol version 4

`ResolvedRange` changed the wire format, and the rules for held messages, announcements and drains changed with it. The version first stayed at 3, so `--version` could not tell which endpoints had these fixes.

| Option | Result |
|---|---|
| Keep version 3 | Two formats under one number |
| Version 4 only | A clear refusal, but a fleet must upgrade at once or run a second port |
| Offer 3 to 4 (chosen) | Version 3 already accepts a range that contains it, and skips frames 129 to 255. It takes one constant, and no code depends on the peer's version |

The only new restriction, 1,460 bytes per `Message`, is one that the version 3 implementation already keeps.

**Check.** The outside checker's quick tests of faults, fallback, conntrack, incarnations and rolling restarts ran with each process drawn at random from aa69945 and the new code (337 and 368 starts). 124 of 125 passed. In the other, an old client attached to a new daemon, and was refused with both interface versions, as it should be. CI does not build the old version; `versions_3_and_4_are_offered_and_accepted` covers the handshake.

A model-run test of a mixed fleet found [one bug](bugs/old-client-blocked-by-unanswered-calls.md), which is fixed.

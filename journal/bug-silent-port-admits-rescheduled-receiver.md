# A silent advertised port admits the receiver's replacement (open)

- **Found by** a model-run test of fences behind NAT.
- **Symptom.** A default-named receiver behind NAT advertises its forwarded port, dials a sender, supersedes it and exits. Its replacement, at another IP address and advertising another one, connects before the port moves to it. It then delivers the superseded sender's messages by name: 5 of 5 runs if the sender only ever sent by name, and 4 of 4 if it last sent to the address before a restart of its daemon.
- **Cause** (from the code). A silent or closed port admits a peer at another IP address unless the application chose the fenced address, so that a stranger's advertisement locks nobody out. `LocalIdentity::destinations`, which records that choice, does not outlive the engine.
- **Attempts.** None. Handing the destinations to the new daemon with the fences would cover only the restart.
- **Test.** `superseded_sender_is_refused_once_a_silent_advertised_port_moves` is expected to fail. It covers the variant without a daemon.

# The checker counts a superseded `pipe`'s exit against lines that it never read

- **Found by** CI, in `test_promises_hold_while_names_and_addresses_move`; 2 of 54 runs failed.
- **Cause.** The exit waits for RCU and the RTNL lock, while the checker keeps writing lines. Outcomes are promised only for lines that were read.
- **Fix.** The checker subtracts the measured uninterruptible sleep, only for a line that was provably unread. A model-run review by another author found the rule as strict: an injected ordinary sleep still fails it.
- **Test.** `test_exit_delay_excuses_only_an_unread_line`.

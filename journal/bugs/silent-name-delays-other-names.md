# A name without a DNS answer delayed the changes of a set's other names

- **Found by** a model-run review of reports on other resolvers. RPCs stayed at an old address for 39.5 s, with an interval of 0.3 s.
- **Cause.** One thread looked all names up in series, and applied the results after the last.
- **Fix.** Each name has a thread, which applies its own result.
- **Test.** `blocked_lookup_of_one_name_does_not_delay_the_change_of_another`.

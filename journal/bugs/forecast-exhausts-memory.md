# An audience within the limits exhausted the forecast's memory

- **Found by** a model that tested input at the stated limits and wrote none of the code.
- **Symptom.** Members that are offline for 60 of every 70 s took over 2 GiB in 4 s.
- **Cause.** The limit was the simulator's 10 million faults, and every remedy expanded them again.
- **Fix.** A forecast takes 100 for each member.
- **Test.** `TestAudienceWithTooManyFaultsIsRefused`

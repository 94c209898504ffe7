# An outage that ended with the rollback rejected a good build

- **Found by** reading the probation's rules after a model had shown a shorter form of it. 0.5.0 has no probation.
- **Symptom.** The coordinators stop during a member's trial, and return 160 to 240 s later. The new build has had none, the former one gets one at once, and the version is rejected for good. Members in their trial share the outage, so three halt their platform.
- **Cause.** One comparison of two builds at different times cannot tell an outage from a fault.
- **Fix.** The first rollback for lack of a coordinator records nothing. The member asks for a new permit as soon as it has a coordinator, and only a repetition counts. The count is in the environment, so members that share a program do not count one outage twice.
- **Also.** The minute after the rollback now includes a sleep of the computer, which the monotonic clock can omit. A tester saw that by reading. It has no test, because a test cannot separate the two clocks.
- **Tests.** `TestOutageThatEndsWithTheRollbackIsNoFailure`, `TestBuildThatReachesNoCoordinatorTwiceHasFailed`
- **Cost.** A build that reaches no coordinator is rejected after 6 minutes instead of 3. Permits lapse every 2 minutes, so more members try it before the halt.

| Rejected by reasoning | Why |
|---|---|
| One rule for every cause: reject at the second rollback, and ask nothing of the former build | It would delete the suspect and its timeout. But a build that crashes after it has registered counts as a success meanwhile, and each round of those admits four times as many members |
| The parent dials a coordinator while the child runs | Two processes would use one identity at once, and the parent would need the network stack that it has shut down |
| Ask the coordinator for its uptime | The outage may be the member's own |

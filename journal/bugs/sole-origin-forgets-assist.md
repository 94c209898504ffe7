# A sole origin that lost its disk forgot its assist

- **Found by** a model that read the servers' code.
- **Symptom.** The replacement of the only origin could spend `assist_limit` again, within the budget and the total.
- **Cause.** Only origins stored the counts that polls report.
- **Fix.** A separate coordinator stores them too, and the replacement continues the count as of the last poll.
- **Cost.** If an origin's state is copied to a new address, its earlier assist is deducted twice, as it already was beside another origin.
- **Still open** for a lone `serve`. No other server has the count, and members could state any. Refusing assist after a start without a state would refuse it in every first start. Nor does the curve that releases the limit bound the lost count, because named members are assisted ahead of it.
- **Tests.** `TestSoleOriginLearnsItsLostAssistFromASeparateCoordinator`. `TestKnownIssueSoleServerForgetsItsAssistWithItsDisk` is an expected failure.

**Since then** the operator [states it under a total](../total-from-its-signing.md#assist). Without one it is a limit: `TestLimitSoleServerWithoutATotalForgetsItsAssistWithItsDisk`.

# The simulator divided assist among the origins

- **Found by** a model that compared the simulator with the product.
- **Symptom.** Simulated members were assisted after the loss of the first origin, and real ones are not.
- **Cause.** The simulator kept the former division when [assist got one owner](../assist-owner.md).
- **Fix.** Only its first origin assists, and members state their shortfall to that one.
- **Test.** `TestOnlyTheFirstOriginAssists`
- **Cost.** None.

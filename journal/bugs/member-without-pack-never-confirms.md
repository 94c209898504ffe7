# A member without a pack never confirmed a takedown

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** A member had left the group of its only pack, and deleted the taken-down film. After 45 s online the dashboard still did not count it.
- **Cause.** A report without a pack was taken for that of a starting member, and kept the earlier confirmations.
- **Fix.** Only a report that also has no confirmation keeps them.
- **Test.** `TestMemberWithoutAPackConfirmsATakedown`

# A ledger that was damaged in both copies prevented the start

- **Found by** a model that read the design of 0.5.0.
- **Symptom.** The member exited and told the user to delete a hidden file.
- **Cause.** The refusal dated from before losses could be recorded, when an empty ledger was unsafe.
- **Fix.** The damaged file counts as a missing one: a loss, in the first write of the new file. A ledger of a later format is still refused.
- **Test.** `TestMemberLedgerThatIsDamagedInBothCopiesCountsAsLost`

# A member that only the origin supplied lacked the file table

- **Found** with seven real members that could reach only the servers.
- **Symptom.** Six of them had 71% of the pack and no finished file. A correction of one film of twenty then set them back to 11%.
- **Cause.** In the first version, a member named its rarest pieces to the origin, so that it could trade, and expected the table from a partner. With matched rescue it can get
  the whole pack from the origin, and the table came at a random time. Until then every piece stayed in the spool, where a correction cannot identify it.
- **Fix.** A member that holds more than eight pieces beyond the table's size, and lacks the table, names only that.
- **Test.** `TestMemberThatOnlyAnOriginSuppliesAsksForTheFileTable`

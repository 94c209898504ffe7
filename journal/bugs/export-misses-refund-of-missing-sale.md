# An export's refund misses a sale that only a missing branch has (open)

- **Found by** a model, while it fixed [the refund of a revoked address](refund-of-revoked-address-is-lost-in-join.md).
- **Symptom.** After `recover` has missed a buyer's first sale, her refunded row matches nobody and is skipped. A later join makes her invitation valid until the export is run again. `revoke` and the shop refuse such an address.
- **Cause.** An exclusion names a member, and this address has none.
- **Fix.** Not fixed. Refusing the row would refuse every order that was refunded before its invitation. Recording it was built in three forms, up to fcb5c66d, and withdrawn.
- **Test.** `TestKnownIssueExportMissesTheRefundOfASaleThatNoJoinedBranchHas`, `TestKnownIssueRepeatedExportInALostBranchRevokesAReadmission`
- **Cost.** None.

## The withdrawn attempts

Each stored the keyed hash of a refunded address without a valid member, and revoked its invitations once a join or a mailed list brought them. A model that wrote none of the code broke each within minutes, on real processes.

| The refund covers a sale if | It failed because |
|---|---|
| The sale's branch lacks the refund's entry, as for an exclusion | A whole export repeats every cancelled order. A join revoked the ticket that such a buyer had paid after the recovery |
| The sale's branch has an earlier epoch; for a mailed list, the sale's range precedes the refund's | A lost range has no known position, so a cancellation in the backup revoked a later sale. Rows of revoked addresses still renewed their exclusions |
| The same for revoked addresses; for a mailed list, only after the last recovery | A second `recover` made the refund miss the mailed sale. Two branches that both go on have no order of epochs that matches real time, and 1 of 400 join histories revoked an invitation that the model kept |

A revocation may ignore the order, because a revoked address stays revoked without a fork too. A cancelled order does not prevent a purchase, so this refund needs the order of two branches, which nothing records.
A wrong guess revokes a paid ticket for good, while a missed refund ends with the next export. An export with `--yes` still renews the exclusion of a revoked address, which is the second expected failure; `recover` reports that revocation.

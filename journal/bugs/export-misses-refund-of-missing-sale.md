# An export's refund misses a sale that only a missing branch has (open)

- **Found by** a model, while it fixed [the refund of a revoked address](refund-of-revoked-address-is-lost-in-join.md).
- **Symptom.** After `recover` has missed a buyer's first sale, her refunded row matches nobody and is skipped. A later join makes her invitation valid until the export is run again. `revoke` and the shop refuse such an address.
- **Cause.** An exclusion names a member, and this address has none.
- **Fix.** Not fixed. Refusing the row would refuse every order that was refunded before its invitation. Storing the hashes of unmatched refunds is a new part of the log's format, and was not tried.
- **Test.** `TestKnownIssueExportMissesTheRefundOfASaleThatNoJoinedBranchHas`
- **Cost.** None.

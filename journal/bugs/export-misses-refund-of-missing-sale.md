# An export's refund missed a sale that only a missing branch had

- **Found by** a model, while it fixed [the refund of a revoked address](refund-of-revoked-address-is-lost-in-join.md).
- **Symptom.** After `recover` had missed a buyer's first sale, her refunded row matched nobody and was skipped. A later join made her invitation valid until the export was run again. `revoke` and the shop refuse such an address.
- **Cause.** An exclusion names a member, and this address had none. Two neighbouring cases recorded nothing either: a revoked address in an export without `--yes`, which nothing asks for when nobody is revoked, and the former address of a revoked member.
- **Fix.** Every refund of an accepted export is recorded. One without a valid member is stored by the keyed hash of its address, with the log's epoch. A join revokes whom the other branch has, or has had, under that address, if that branch's epoch is earlier. Otherwise the order is unknown, and `recover` asks for a current export. `invite` on a mailed list applies it too. A sale that follows the refund stays valid.
- **First attempt.** The refund had a revision like an exclusion, and applied to any branch that had missed it. A model that wrote none of the code broke that within an hour: each import of a whole export renewed an old cancelled order, and a join then revoked the ticket that its buyer had paid after the recovery. An exclusion may ignore the order, because a revoked address stays revoked without a fork too. This refund may not. A missed refund is also the lesser harm, since the next export repeats it.
- **Second attempt.** The row of a revoked address still renewed its exclusion at each import, and the same model showed that a join then revoked a readmission. Such a row is now ordered by the epoch too (`TestRepeatedExportInALostBranchSparesAReadmission`).
- **Not chosen.** Refusing the row would refuse every order that was refunded before its invitation. A revoked placeholder member needs no new field, but stores the address, and makes that person's first purchase a readmission. A public record for each hash would be copied at every sale of the shop.
- **Test.** `TestExportsRefundCoversASaleThatNoJoinedBranchHas` and the other tests of its file. `TestThreeBranchesJoinExactlyInEveryOrder` now draws such refunds.
- **Cost.** About 80 bytes in the log for each such row, once in each epoch and range. The field is optional: 0.5.0 ignores it, and drops it in a snapshot. A join that has such a refund hashes every address of both branches.

# An immediate takedown deletes a copy that a missed version added (partly open)

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A recovery missed a correction that copied a film out of a directory. The operator took that directory down at once, merged the missed catalog and published.
  The member deleted the copy too, which `takedown` had not listed. Only `publish` warned. 9608cf5 does the same. The member keeps both if the backup has the correction.
- **Cause.** `planTakedown` cannot see the copy, so its digest is signed. Unlike [a pending takedown](takedown-deletes-missed-copy.md), an applied one never lost a digest in `replanTakedowns`.
- **Fix.** Once the lost version is published again, `spareMissedCopies` drops the digest of a copy outside the paths, and members fetch it again. That also restores the original, which the operator saw listed as deleted,
  so `publish` warns and the takedown stays unconfirmed.
- **Cost.** Members lack the copy between the merge and that `publish`: the catalog has no file table, and suspending the takedown would restore every film of it. A copy that first appears in a replacement of the lost version is spared too.
- **Still open** if the replacement has the copy without the original. The directory then holds the same records and source as after [a missed rename](missed-rename-empties-takedown.md), where the film must stay deleted, so no rule is right for both.
  The takedown stays unconfirmed, and cancelling it restores the copy.
- **Test.** `TestAppliedTakedownSparesACopyThatAMissedVersionAdded`. `TestKnownIssueMissedCopyWithoutItsOriginalCountsAsRenamed` is an expected failure.

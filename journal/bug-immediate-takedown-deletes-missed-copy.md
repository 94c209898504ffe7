# An immediate takedown deletes a copy that a missed version added (open)

- **Found by** a model that tested the last fixes on the real programs and wrote none of the code.
- **Symptom.** A recovery missed a correction that copied a film out of a directory. The operator took that directory down at once, merged the missed catalog and published.
  The member deleted the copy too, which `takedown` had not listed. Only `publish` warned. 9608cf5 does the same. The member keeps both if the backup has the correction.
- **Cause.** `planTakedown` cannot see the copy, so its digest is signed. Unlike [a pending takedown](bug-takedown-deletes-missed-copy.md), an applied one never loses a digest in `replanTakedowns`.
- **Fix.** None was tried. Dropping the digest after the merge would also restore the original, which the operator saw listed as deleted.
- **Test.** `TestKnownIssueImmediateTakedownDeletesACopyThatAMissedVersionAdded` is an expected failure.

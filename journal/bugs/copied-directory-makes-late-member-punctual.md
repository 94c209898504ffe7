# A copied output directory made a late member punctual

- **Found by** a model that tested the dashboard's fixes on the real programs and wrote none of the code.
- **Symptom.** After the deadline, a member copied a friend's output directory with `.pollen`, and joined with its own invitation. It showed the friend's finish time,
  and "target missed" became "target met". 9608cf5, whose members state no times, is right.
- **Cause.** `completions.json` named no member and no directory, so `openCompletionLog` adopted a copy.
- **Fix.** The file names its member and its own file ID, and another member discards a copy. In the original, as on a lent drive, each time keeps the member that recorded it.
  The dashboard counts such a time only if that member is revoked, as by `replace`. The member cannot decide that, since its first report can precede the catalog.
  A file without a member belongs to an inactive identity of its directory, if there is one.
- **Cost.** Up to 12 bytes for each pack in the reports of such a member. A replacement that starts from a copy counts from that start.
- **Limit.** Whoever takes over the original directory of a revoked member counts as its replacement, because the catalog does not link the two in the clear.
- **Tests.** `TestCopiedCompletionLogKeepsItsTimesOnlyForItsMember`, `TestInheritedCompletionNamesTheMemberThatRecordedIt`, `TestCompletionLogWithoutAMemberBelongsToAnInactiveOne`, `TestInheritedCompletionCountsOnlyIfItsMemberIsRevoked`
- **Open.** `TestKnownIssueAnyMemberInheritsARevokedMembersCompletionTime` shows the limit. A model that tested this fix on the real programs found that it causes two false "target missed":
  - A replacement that moves its directory to another volume discards its times as a copy's (`TestKnownIssueReplacementOnAnotherVolumeLosesItsCompletionTime`).
    A copy could keep them if the dashboard accepted them only along `LoadReplacements`, which would also remove the limit.
  - A member that inherits an unrevoked member's time never records its own (`TestKnownIssueInheritedCompletionTimeHidesTheMembersOwn`). It could report both.
- **Attempt, not merged.** The catalog signed the last 500 replacements. A member kept a copied log and reported both the inherited time and its own,
  and the dashboard accepted the inherited one only from a replacement. On the real programs, one run each, that corrected the limit and the move to another volume.
  A model that reviewed it and wrote none of it raised these risks, none of which was reproduced or ruled out:
  - A copied log also kept its losses and repairs, which name no member, so the copier would report them as its own.
  - A dashboard of beb8ac8f would accept a revoked member's time from a copy, and show a false "target met".
  - A full catalog dropped all replacements at once.
  - Foreign times were removed before the check for lost reports, and no test covered that order.

**Since then,** [signed receipts](../../docs/design/verdict.md) have replaced this mechanism, and the expected failures that this page names are gone. What remains is in [the limits](../../docs/manual/limits.md).

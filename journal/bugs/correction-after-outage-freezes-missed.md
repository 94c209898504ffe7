# A correction during an outage fixed the verdict at missed

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A member finished 11 s early while `serve` was down, and fetched a correction before `serve` returned. The verdict was "target missed".
- **Cause.** The [count at the deadline](late-correction-changes-verdict.md) was taken before the other coordinator's rows arrived, and [a member stated only its current version](repair-during-outage-makes-member-late.md).
- **Failed attempt.** Letting later rows add to the set of punctual members was not enough, because a coordinator keeps only the last row.
- **Fix.** The member also states the version of the deadline. The dashboard finds that version in the pack records, since it may have been both published and replaced during the outage.
- **Tests.** `TestVerdictAfterAnOutageFollowsTheStatedTimes`, `TestOnlyTheVersionOfTheDeadlineCountsAfterAnOutage`, `TestMemberThatHasACorrectionBeforeTheDashboardStaysPunctual`

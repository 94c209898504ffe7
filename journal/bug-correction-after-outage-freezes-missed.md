# A correction during an outage fixed the verdict at missed

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Cause.** The [count at the deadline](bug-late-correction-changes-verdict.md) was taken before the other coordinator's rows arrived.
- **Fix.** The dashboard stores the set of punctual members, to which later rows add.
- **Still open** for a member that fetches the correction before its earlier row has arrived. It reports only its current version, so it is not counted, and the verdict errs towards missed.
- **Test.** `TestVerdictAfterACorrectionFollowsLateRowsAndRevocations`
- **Expected failure.** `scripts/known_issues/correction_after_outage_freezes_missed.py`

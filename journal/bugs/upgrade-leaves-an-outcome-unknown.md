# After an upgrade, a member that never joined is unknown instead of late

- **Found by** `TestUpgradeKeepsTheVerdictOfVersion0_4` under load, in 1 of 48 reruns.
- **Wrong guess.** A report of a completion might overtake the member's first period. But the failure preceded the members' start.
- **Cause.** The converted state had no record of any coordinator, and for such a one all time is a gap until its first page. That page usually precedes the test's request. With a coordinator that stays down, the outcome stayed unknown.
- **Fixed.** The conversion dates each coordinator's last page at the former dashboard's last save. Test: `TestUpgradeKeepsTheOutcomeOfAnAbsentMemberBeforeTheFirstPage`

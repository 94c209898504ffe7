# A member could not be revoked after a second recovery

A model that tested recovery and wrote none of the code found it. `revoke` revoked a newly drawn number, and the mailed invitation still worked.

The merge dropped the empty member range of the first recovery, from which a lost catalog had issued the number. Empty ranges now stay, at about 10 bytes each. Test: `TestSecondRecoveryKeepsAnEmptyMemberRange`.

# A join left two valid members with one label

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. One branch had changed an address, and the other had invited the new one. `lookup` printed only one invitation.

**Cause:** a member that both branches had was never renumbered as a further device.

**Fix:** it is skipped only if the join has left its label as the winner had it.

**Test:** `TestJoinGivesAnAddressThatOneBranchChangedAndTheOtherInvitedTwoDevices`.

**Cost:** None.

# A removal did not follow a film into another embargo

**Found by** the simulated history Embargo 3003255, and on the real programs by a model that tested them and wrote none of the code.

**What happened.** A server released a film at its time, and a member removed it. A correction with `--outside-embargo` exchanged its name with that of a film under
a second embargo. The member downloaded the removed film again, and in the history it lacked the other.

**Cause.** Each embargo conceals a digest with its own key, so a member without both keys cannot follow the contents. `publish` refuses to put readable contents
under embargo, but counted only the releases that it knew of.

**Fix.** `publish` also refuses to move contents to another embargo from one that is overdue, or was at a recovery. A rename within the embargo and a copy still work.

**Cost.** If the servers withhold an overdue key, such a correction needs the release to be held or postponed first.

**Failed attempt.** The check and the manual were first changed to allow either choice. That fixed nothing, and is undone.

**Second fix.** A key can be released from another directory before its time. So `publish` also refuses the move while no server answers, and says to start one.

**Limit.** A key can still be released after the correction is signed and before it arrives, or by a server that is cut off from those that answer. Matching the choices again at the release would delete a preloaded
file at its premiere, which the store [avoids on purpose](../../docs/design/embargo.md#corrections-choices-and-takedowns).

**Test.** `TestContentsOfAnOverdueEmbargoDoNotMoveToAnother`, `TestContentsMoveToAnotherEmbargoOnlyIfAServerAnswers`, and the history with the original check. `TestKnownIssueReleaseDuringAMoveBetweenEmbargoesUndoesARemoval` shows the limit.

# The page refused a member's own download after another organizer's

- **Found by** a model that tested the member's programs and wrote none of the code. 9608cf5 has it too.
- **Symptom.** A member with a replacement invitation used another organizer's, and returned. The page said that another invitation was using the location.
- **Cause.** A state keeps the name of its first member. The page considered only the current state and the name of the replacement.
- **Fix.** It searches the organizer's states for the invitation's identity, and otherwise continues one that still has its output directory. That costs nothing.
- **Failed attempt.** Continuing any of them. A model that tested this found that a new invitation then waited for a deleted download.
- **Test.** `TestReplacementInvitationFindsItsStateAfterAnotherOrganizer`, `TestNewInvitationDownloadsADeletedDirectoryAgain`

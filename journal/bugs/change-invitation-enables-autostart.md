# Change invitation turned start at login on again

- **Found by** a model that tested the member's programs and wrote none of the code.
- **Symptom.** A member had turned it off, and entered another invitation.
- **Cause.** The setup view always began with that box ticked.
- **Fix.** Only the first setup has the box.
- **Cost.** None.
- **Test.** `TestInvitationOfAnotherOrganizerKeepsTheUnfinishedDownload`

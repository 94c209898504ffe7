# A device of a killed `add-device` had no groups

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** After a kill and a repeat, one of the address's invitations did not get its group's pack.
- **Cause.** The next command counted the member that was only in the roster, but the groups had been lost with the unsigned catalog.
- **Fix.** `adoptMembers` gives such a member the groups and the priority of the invitation that it replaces, or of its address.
- **Test.** `TestDeviceOfAnInterruptedCommandInheritsGroups`

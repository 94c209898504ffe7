# The dashboard left out members that were invited after the backup

A model that tested the operator's tools and wrote none of the code found it. It said "target met" for 1 of 1, with ten invited.

`invite` restored their names from the mailed CSV, but not their numbers. It now extends the range in the catalog too. Test: `TestMailedInvitationsRestoreTheMemberCount`.

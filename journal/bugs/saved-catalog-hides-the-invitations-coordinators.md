# A saved catalog hid the only coordinator that still ran

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** "no partners, and no server answers" for good, while a new member with the same addresses connected.
- **Cause.** The catalog's coordinators replaced the invitation's. An invitation that was issued again with new addresses was ignored too.
- **Fix.** The invitation's addresses follow the catalog's, and those of a later invitation of the same member are added.
- **Cost.** While all listed coordinators are down, each retired address adds a timeout to a round.
- **Tests.** `TestMemberReturnsToTheInvitationsCoordinatorWhenTheCatalogsAreGone`, `TestInvitationThatIsIssuedAgainAddsItsAddresses`

# One restart, or the runbook's keys, left the verdict undetermined

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After a clean restart of `serve`, or a first start from issued keys, everybody who never joined was unknown for good: 119,994 of 120,000 in one run.
- **Cause.** Every restart was a gap for all members, and only the operator's own directory could show a first start.
- **Fix.** A coordinator keeps on disk who has registered, and names those whose reports it has lost. `key issue` passes on which coordinators have run ([the design](../verdict-evidence.md)).
- **Tests.** `TestRegistrationLogKeepsItsOriginOnlyWhileNothingCanBeLost`, `TestRestartsLeaveNoUnusedInvitationUnknown`, `TestIssuedKeysHaveAFirstStartUntilTheCoordinatorHasAnswered`
- **Cost.** 16 bytes and one unsynced write for each process of a member. A loss of power, and an upgrade from 0.5.0 that takes over 10 s, are still gaps.

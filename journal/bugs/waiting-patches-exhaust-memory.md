# A small correction exhausted the memory of the server

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A correction of 80 kB took 267-315 kB for each online member, which extrapolates to 32-38 GB for 120,000.
- **Cause.** Every request was served at once, and held its frame and its TLS records while it waited for tokens. Large documents and a coordinator's patches did the same.
- **Fix.** A large write [waits for its turn before it is encoded](../large-writes.md), in one place for all of them. A member whose turn is far away closes its connection until then.
- **Cost.** Two optional fields, `PatchRequest.AcceptsDelay` and `Patch.RetryAfter`, and a second handshake for a member that waits over 4 s.
- **Tests.** `TestWaitingPatchesAndDocumentsHoldNoBufferAndLeaveInTurn`, `TestMembersAreToldWhenTheirPatchIsDue`, `TestMemberThatDoesNotReadDelaysNoOtherPatch`

# A restored replacement counted as a second device

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** No server helped a recovery. After `invite` on a CSV of later members and then on one of replacements, `replace` printed two valid invitations for one address.
- **Cause.** The first CSV extended the catalog's range over the replacement's number. A number in the catalog whose predecessor is not revoked is taken for an added device.
- **Fix.** A private table has the numbers that `invite` has inferred, and they do not count as issued by a known catalog.
- **Test.** `TestUnknownReplacementIsNoDeviceAfterLaterMembers`

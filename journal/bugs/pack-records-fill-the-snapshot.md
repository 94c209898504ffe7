# Pack records could fill the snapshot, after which no command could sign

- **Found by** a model that tested the documented limits and wrote none of the code, by reading. It was not run at that size.
- **Symptom.** After about 85 wholly new versions of 48 GB, each command that is due for a snapshot would fail, also `revoke`, `release --hold` and `recover`.
- **Cause.** A version is accepted as a change, which has no limit on the total. Only the later snapshot has one, and nothing deletes a record.
- **Fix.** `publish` refuses a version that takes the public records beyond 320 of the snapshot's 512 MiB. The shop stops at 384.
- **Not chosen.** Deleting old records. A takedown and an embargo need the files of every version, and a table without its piece hashes would be a new format.
- **Test.** `TestPublicationLeavesRoomInTheSnapshot`
- **Cost.** A directory holds about 50 such versions, or 2.5 TB of distinct contents.

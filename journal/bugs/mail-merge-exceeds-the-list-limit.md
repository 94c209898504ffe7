# `invite` could not read a large CSV that it had printed

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** The CSV for over about 900,000 members exceeded 256 MiB, so `invite` refused it when a recovery needed it.
- **Cause.** The limits on bytes and cells left no room for the two added columns.
- **Fix.** A list that names `pollen_invitation` in its first 64 KiB may have 1 GiB and two columns more. After a recovery, the real program read its 605 MB for 1,999,999 members with 1.9 GB of memory, and printed the same file.
- **Limit.** For 2,000,000 members and a list of 256 MiB, that fits 170 bytes of coordinator addresses in each invitation.
- **Tests.** `TestOnlyAMailMergeMayExceedTheLimitsOfAMemberList`, `TestMailMergeLimitAdmitsEveryMember`
- **A second fault.** The limit on rows times columns still counted the added columns, so `invite` refused its own CSV of 200,000 rows and 100 columns. It is now
  checked after their removal. The separators that fill a row up, and a line that the invitation takes past 64 KiB, have room too: `TestMailMergeOfAListAtTheLimitsCanBeRead`.

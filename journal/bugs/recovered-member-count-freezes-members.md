# With over 64 ranges of numbers, members refused the recovered catalog

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A sale after the backup was in a range that the catalog only counts. `recover` with a member's catalog gave 67 members instead of 68, and members refused that catalog and all later ones.
- **Cause.** The join took only the listed ranges. It also skipped a removal from a group if the member's range was unlisted.
- **Fix.** Revoked numbers that were never issued make up the count, and a note says how many invitations are unknown. A member of an unlisted range whom the catalog's group lacks counts as removed, also with a note.
- **Test.** `TestMembersFollowARecoveryThatLacksAnUnlistedRange`
- **Cost.** Those numbers appear as revoked members without an address.

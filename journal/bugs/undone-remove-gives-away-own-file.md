# An undone Remove turned an own file into a download

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With Pollen stopped, the member removed its own imported film and undid that. A takedown then deleted it unasked.
- **Cause.** Remove added the file to the written list, and nothing ended that entry with the rule.
- **Fix.** The entry has `needs_consent`, and counts only while the rules file lists its path. The consent therefore begins and ends in the same atomic write as the rule. Ending the entry at Get was rejected: it misses a crash, an absent drive and a deleted rules file.
- **Test.** `TestOwnFileStaysOwnWhenItsRemovalIsUndone`
- **Cost.** Two optional fields. An entry that 0.5.0 has already added cannot be told from a download.

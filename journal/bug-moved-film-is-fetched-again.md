# A film that moves to another pack is fetched again (open)

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** The origin sent 21.6 MB to a member that had the film of 20 MB.
- **Cause.** A pack reuses only the retained files of its own versions. No fix was tried.
- **Expected failure.** `TestKnownIssueFilmThatMovesToANamedPackIsFetchedAgain`

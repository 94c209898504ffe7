# A film that moves to another pack is fetched again

- **Found by** a model that tested a member's files and wrote none of the code.
- **Symptom.** The origin sent 21.6 MB to a member that had the film of 20 MB.
- **Cause.** A pack reuses only the retained files of its own versions.
- **Fixed** with [the written list](../written-list.md). Test: `TestFilmThatMovesToANamedPackIsImported`

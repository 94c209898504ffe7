# Renaming the output directory deleted the member's own cut

A model that tested the fixes of a member's files and wrote none of them found it. The member had removed a corrected film and put its own copy of the first cut at that path.

The [handling of a restored backup](restored-copy-discards-film.md) took every replaced file in a moved directory for outdated. It now does so only if the successor was delivered and is neither skipped nor removed. Cost: in other cases a backup's earlier cut is a name conflict. Test: `TestRenamedOutputKeepsAnOwnCopyOfTheCutBeforeARemovedOne`.

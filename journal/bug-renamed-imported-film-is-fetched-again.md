# Keeping an imported film cost a transfer and a pause

A model that tested the fixes of a member's files and wrote none of them found it. A correction of 10 bytes that also renamed an imported film fetched all 32 MB. A new cut under the name of a withdrawn one paused the member.

An [imported file that kept its path](bug-withdrawal-deletes-own-copy.md) left no copy for its successor, and no later correction knew it. It now leaves that copy, and is recognized by its digest and renamed when its path is needed. Test: `TestImportedFileSuppliesItsSuccessorAndLaterYieldsItsPath`.

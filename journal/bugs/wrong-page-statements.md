# Smaller wrong statements of the member's page

A model that tested the page in Chromium and wrote none of the code found them. None of the fixes costs anything.

| It said | Cause | Now | Test |
|---|---|---|---|
| "83 GB is free there", of a location that does not exist | It measured the nearest ancestor | It names the missing directory | `TestChangeOfLocationNamesAMissingDirectoryAndKeepsTheUploadCount` |
| Nothing uploaded "since Pollen started", after Change location | A move replaces the peer | It adds up the peers of the process | The same |
| "Replaced 1 file" above a list of two | It counted one pack and listed all | It counts all | `TestStatusCountsTheCorrectionsOfAllPacks`, `TestPageFollowsEmbargoedFilesAndCorrectionsOfTwoPacks` |

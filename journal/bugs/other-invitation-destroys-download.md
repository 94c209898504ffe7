# Another organizer's invitation destroyed the unfinished download

A model that tested the member's page and wrote none of the code found it. Change invitation kept the location, and `.pollen` shrank from 24 MB to 4 kB.

The cause and the fix are those of [two downloads in one directory](two-states-share-output.md). Test: `TestInvitationOfAnotherOrganizerKeepsTheUnfinishedDownload`.

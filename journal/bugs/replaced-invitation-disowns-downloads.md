# A replacement invitation makes kept files of all downloads

A model that tested a member's files and wrote none of the code found it. The former number counted as a friend's. A full disk then paused the member, a move took an edit, and a takedown left a film. The numbers of the stored former identities now count as the member's. A move also hashes a kept file, and leaves it if it differs.

See [the shared cause](file-provenance.md). Test: `TestListOfAReplacedInvitationStaysTheMembers`, `TestMoveLeavesAnEditAtThePathOfAKeptFile`.

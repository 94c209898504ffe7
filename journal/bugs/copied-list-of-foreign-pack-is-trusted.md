# A takedown deletes an own copy by a friend's list

A model that tested a member's files and wrote none of the code found it. Only a store that was opened compared the list's member with its own, and the pack of another group has none. A purge now compares it too, so the copy stays and withholds the confirmation.

See [the shared cause](file-provenance.md). Test: `TestTakedownKeepsAFileOfALostPackThatAnotherMemberHasListed`.

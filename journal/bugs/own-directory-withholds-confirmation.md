# An unrelated unreadable file is named as taken down

A model that tested a member's files and wrote none of the code found it. It was in a directory with the name of another group's pack. The search now skips an unlisted file that the member may not read. Any other read error withholds the confirmation, but names no file.

Test: `TestSearchOfALostPackFindsAConcealedDigestAndSkipsAForbiddenFile`.

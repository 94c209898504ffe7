# The remaining origin sent nothing after the first was removed

A model that tested the servers and wrote none of the code found it. After the first of two sections was deleted, the other origin answered `/readyz` with 200, and a new member had no byte after 30 s. Its index was beyond the list, which gave the rate 0.

The cause and the fix are those of [the inserted origin](origin-inserted-before-running.md). Test: `TestRemainingOriginTakesTheShareOfARemovedOne`.

# A move from exFAT restored a former letter case

A model that tested a member's files and wrote none of the code found it. `Film.mkv` arrived as `film.mkv`, its name in a retired version, and was fetched again.

The cause and the fix are those of [the move of own files](move-takes-own-files.md). Test: `TestMoveKeepsTheCorrectedLetterCase`.

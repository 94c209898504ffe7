# A new cut moved to a missed, scheduled embargo

A model that tested recovery and wrote none of the code found it. The second recovery appended an embargo with the same pattern as the held one. The next cut joined it, and opened at its time.

Precedence was the position in the catalog. It is now the salt, which is the time of creation. The merge also holds a missed embargo of a pack that has had a new one since, because both may cover the same film; the operator schedules it again. Test: `TestMissedEmbargoOfTheSameFilmIsHeld`.

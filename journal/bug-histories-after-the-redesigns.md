# Six histories that fail after the redesigns

3,974 new simulated histories, from seed 9700001 and in equal numbers of twelve kinds, ran on 99f29543. Six failed.
None is diagnosed, and no fix has been tried. `scripts/known_issues/failing_histories.py` replays them.

| History | Violation |
|---|---|
| OwnChoice 9700036, 9702796 | `integrity`: a member loses 25 and 9 pieces in a restart |
| OwnChoice 9701860 | `choices`: a member requests three pieces inside a skipped file |
| Embargo 9700896, 9703296 | `completion`, `liveness`: a member ends as `partial` without one small file that it should have |
| Encoder 9702152 | `live_order`: a viewer counts 36 on time and 4 missed, of 38 segments. [The check was wrong](live-unknown-counts.md#replaced-checks) |

The lost pieces appeared only in a kind of plan in which members save files of their own, which is new with the
[written list](written-list.md). The Embargo failures have the symptom of seed 8400076, in which a new file inherited Remove.

# Several packs on a member

| Option | Verdict |
|---|---|
| An independent store with `OUTPUT/NAME` as its output directory | Deleting a watched day would look like an unplugged drive, a new pack could be created on an empty mount point, and a move would have one state for each pack |
| **One location, with the pack's name prefixed to each path when its table is decoded** | Chosen. The marker, moves, rules and `verify` needed only a loop over the packs |

All packs are open and the later ones are paused, because a paused download already settles its swaps and maintains its files. A pack that cannot progress for lack of partners therefore delays the later ones until the member skips it.

16 real members at 1 MB/s fetched 240 MB on loopback and tmpfs, with all six runs at once on an overloaded machine. Stretch p90 was 1.05, 1.05 and 1.08 as one pack, and 1.10, 1.11 and 1.15 as three.

**A wrong guess:** that this is a fixed cost for each change of pack. With 960 MB (one run each) p90 was 1.04 against 1.11, and the origin sent 1.0 against 1.5 copies. Probably the last members of each pack lose their partners to the next one and wait for the origin; that has not been confirmed.

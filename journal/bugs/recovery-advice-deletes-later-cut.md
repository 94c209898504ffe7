# The advice of recover deleted a newly licensed cut

A model that tested the operator's tools and wrote none of the code found it. `recover` asked for the repetition of a scheduled takedown that had already applied, which then covered the cut published since. For a pending one it omitted `--at`, so the film would have gone at once.

It tested whether the takedown had a time, not whether that was still ahead. It now names only a pending one, with its time, and only if the [catalog lacks the paths](missed-takedown-omits-later-cut.md) too. Test: `TestRecoveryAsksOnlyForAPendingTakedownAndGivesItsTime`.

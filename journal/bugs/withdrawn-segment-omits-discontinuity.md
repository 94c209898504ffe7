# A withdrawn segment left a gap without a discontinuity

A model that tested the live stream and wrote none of the code found it. A sleep of 11 s withdrew one unfetched segment, and its successor followed unmarked, because the mark was decided only when a segment was added.

Withdrawing an unfetched segment now marks the oldest that remains, or the next one.

Cost: a player that had already loaded the successor's entry sees its discontinuity sequence change. If hls.js rejects that, the page starts a new player.

Test: `TestWithdrawnSegmentLeavesADiscontinuity`.

# A removal deleted a piece that an answer was about to name

**Found by** the simulated history Live 9500027, as "the piece is permanently lost". No held piece of a wanted file was lost, but two pairs wrote off a swap.

A member had unanswered requests in version 1. A correction replaced a film, the machine lost power, and the member removed that film while stopped. At the start the store deleted the retained copy at once, because only the current version and a superseded spool waited for answers. 1.2 s later two partners' answers named piece 12 of version 1, which was in that copy.

The seed soon passed again, because unrelated changes altered its run. It failed only at 86070d57. The first 61 repetitions showed nothing either: they used later commits, and parallel runs of one seed disturb each other.

| Option | Result |
|---|---|
| Let the check excuse a loss that a later session logs | It excuses the other pair already, but the write-off is needless |
| Wait whenever a partner is connected, as the current version does | Every takedown of a retained film would take a minute. A superseded version agrees no new swaps, so that is needless too |
| Wait, for at most that minute, while a request of any superseded version is unanswered (chosen) | Applied to 86070d57, the same answers arrive at the same times, both pieces are sent, and the history passes |

The wait also covers the current version's files, which may have taken over the piece. A purge of a pack that is not loaded waits too, for a minute from its first attempt. It ignores connected partners, since it answers no request. Its visible files stay for that minute, because a purge has no step that only hides them.

Tests: `TestRemovalWaitsForTheAnswerToARequestOfASupersededVersion`, `TestPurgeWaitsForTheAnswerToARequest`.

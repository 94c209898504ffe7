# Late playback counted as on time

- **Found by** a model that read the documents of 0.5.0.
- **Symptom.** The page played every segment 0.4 to 3 s after its deadline, and all counted as on time.
- **Cause.** The deadline applied only to the release. The page's schedule began after it, so that even the latest release would play without a stall.
- **Fix.** The schedule now ends at the deadline. The page aims to be 1.5 s ahead, and seeks before its lead is gone. A segment that it cannot show in time is counted as missed, as skipped ones were.
  The page also took a deadline from the time at which a response arrived, which a stall made too late. It now takes the time of the request.
- **Tests.** Every browser test of the player compares the times of the frames with the deadlines; the former page failed by 0.44 to 0.50 s.
  `TestPageThatDecodesSlowlyPlaysNothingAfterItsDeadline`, `TestPagePlaysSegmentsThatArriveJustBeforeTheirDeadlines`
- **Cost.** By calculation, a segment that is released in its last third of a second loses under a second of its start. A fallback to the lowest rendition follows a freeze of about a second.
  Most are released 3 s before a deadline of 12 s, or 1.6 s before one of 8 s. In return the picture is up to 2 s earlier.

| Rejected by reasoning | Why |
|---|---|
| Count a late picture as missed, and show it | A late chunk would still be played |
| Shift the former schedule by 3.4 s, with its tolerance | Segments normally arrive only 3 s ahead, so most would stall |
| Give up on a chunk 1.5 s earlier | It would turn segments of which most can be shown into misses, also for other players |

## Two regressions

A model that wrote none of the code ran the first version with real programs. Seconds cut from 64 s of programme, one run each on a loaded machine:

| Segments, deadline | First version | Now |
|---|---|---|
| 4 s, 8 s | 0.6 | 0 |
| 4 s, 6 s | 4.0 | 0.2 |
| 2 s, 4 s | About 9 | 0.3, and one counted miss |

- With a short deadline, ordinary releases have under a second of lead. The page learned of them up to a poll later, skipped to a lead of 0.75 s, and then ran faster into the next stall. It now asks at once,
  continues where it stopped while any usable lead is left, and runs faster only if the last segment came early enough. `TestPageCutsOnlyASegmentWhoseLeadIsGone`
- A broadcaster works off a backlog 5.3% fast, and the page caught up by only 4%, so it jumped 0.6 s in most broadcasts. It now plays 8% faster. `TestPageCatchesUpFasterThanABroadcasterWithABacklog`

## A third, under load

With segments of 1 s, a busy browser skipped some that it was waiting for, and the page took each for a broken player and replaced it. `TestChromiumPlaysThroughAMissAndAnEncoderRestart`, twelve browsers on three loaded cores:

| The player is replaced | Failed runs |
|---|---|
| Before the fix, when such skips were rare | 0 of 12 |
| At the first such skip | 6 of 12, of which 5 never played |
| After 2.5 s without a new segment | 2 of 12 |
| After 5 s | 2 of 12; 1 of 12 if gaps in the stream do not count |
| The same, and a slow start skips to a lead of 1.5 s | 8 of about 22 |
| **After 12 s**, or at the first skip if segments last 3 s | 0 of 32 |

So with segments under 3 s, a player that stops without an error costs 12 s.

**What remains** is a [limit](../../docs/manual/limits.md): another player chooses its own delay. Refusing its requests after the deadline [stops VLC from starting](../live-clock.md).

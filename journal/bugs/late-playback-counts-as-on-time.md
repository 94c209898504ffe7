# Late playback counted as on time

- **Found by** a model that read the documents of 0.5.0.
- **Symptom.** The page played every segment 0.4 to 3 s after its deadline, and all counted as on time.
- **Cause.** The deadline applied only to the release. The page's schedule began after it, so that even the latest release would play without a stall.
- **Fix.** The schedule now ends at the deadline. The page aims to be 1.5 s ahead, and seeks before its lead is gone. A segment that it cannot show in time is counted as missed, as skipped ones were.
  The page also took a deadline from the time at which a response arrived, which a stall made too late. It now takes the time of the request.
- **Tests.** Every browser test of the player compares the times of the frames with the deadlines; the former page failed by 0.44 to 0.50 s.
  `TestPageThatDecodesSlowlyPlaysNothingAfterItsDeadline`, `TestPagePlaysSegmentsThatArriveJustBeforeTheirDeadlines`
- **Cost.** By calculation, a segment that is released in its last 0.75 s follows a freeze of about a second and loses up to 1.3 s of its start. That includes each fallback to the lowest rendition.
  Most are released 3 s before a deadline of 12 s, or 1.6 s before one of 8 s. In return the picture is up to 2 s earlier.

| Rejected by reasoning | Why |
|---|---|
| Count a late picture as missed, and show it | A late chunk would still be played |
| Shift the former schedule by 3.4 s, with its tolerance | Segments normally arrive only 3 s ahead, so most would stall |
| Give up on a chunk 1.5 s earlier | It would turn segments of which most can be shown into misses, also for other players |

**What remains** is a [limit](../../docs/manual/limits.md): another player chooses its own delay. Refusing its requests after the deadline [stops VLC from starting](../live-clock.md).

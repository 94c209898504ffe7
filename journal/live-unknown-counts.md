# Live counts: what is recorded, declared or unknown

Six wrong answers remained after [segments got identities](live-identity.md), and new histories showed three more. They were taken for corner cases of one mechanism, but
had five: the list of ranges, the naming of runs, the stream's ID, the clock and the browser's controls. Each test named here failed before its fix.

## Ranges that a viewer never receives

A status has 16 ranges, so a viewer that was offline during 20 restarts of the encoder counted 32 of 42 segments and 15 interruptions (simulated).

| Option | Result |
|---|---|
| More ranges | Moves the bound, and a checkpoint has 4 KiB |
| Totals for the whole stream in each range, in place of the viewer's union of identities | Would delete most of `Tally`. Not built: two broadcasters without contact have different totals, so a segment that only the replaced one numbered is omitted or counted twice |
| The hole is one interruption | True, but the number can be known |
| **Totals for the epoch in each range** (chosen) | An epoch has one writer, so its numbers are distinct segments. 42 of 42, and 20 interruptions. Epochs that are missed wholly remain an interruption |

The tally also dropped a range before its segments had outcomes, which lost one more segment and one interruption.
`TestOfflineViewerCountsEverySegmentAndRestartOfAnEpoch`, `TestViewerThatIsOfflineFromThePreRollCountsEveryRestartOfTheEncoder`.

## A playlist that jumps ahead

The ingest took a jump for the same run if it exceeded the elapsed time by at most 64 segments, and counted 38 misses for an encoder that had restarted with higher numbers. A tighter margin
only moves the error, because an encoder can number its segments by the clock. That was the last use of time as a count, and it is deleted: a run continues only while the playlist lists the next media sequence.
The price is an interruption in place of a number when the source is down for longer than its playlist, which is ten minutes with the manual's settings. A restarted broadcaster already followed that rule.

## Two names for one run

In Encoder 10001012 (simulated) a standby named a run after media sequence 0, and a restarted primary, cut off from the origin, after 1. A viewer played neither copy of the two segments that both numbered, so no fingerprint
joined the names, and it counted 56 of 54. Live 10002163 counted 48 of 43 in the same way. A run is now named after media sequence 0 while that is listed. `TestBroadcasterThatStartsLaterAgreesOnTheRunWithoutContact`.

## A killed rehearsal

A broadcaster that restarts with its encoder leaves the same records as a killed rehearsal and the next broadcast. A timeout would reset the counts in a long outage, and the ID is needed in the pre-roll, before
an encoder can be recognized. A refusal to start until the operator chooses would stop automatic restarts, and `--new-stream` in a service file would reset the counts at each.
The stream now records whether it is a rehearsal, which `--test-pattern` implies and `--rehearsal` declares, and a change starts a new stream. An undeclared one is a [limit](../docs/manual/limits.md).
`TestKilledBroadcastSharesItsCountsOnlyWithOneOfItsKind` has all four pairs.

## The clock

A sample bounds the lost time from both sides, and one number served two purposes. Pending segments need the upper bound, so that none is late. Released ones count as on time, so they are now withdrawn only by the lower bound, which a signed publication
time also gives. The earlier idea of waiting for a second, faster sample was not needed. `TestSlowClockReplyWithdrawsOnlySegmentsThatItProvesExpired`.

A gain of the wall clock proves nothing either, but must withdraw at once, because it may be a suspend. In Encoder 11000052 (simulated, and not in each replay) a step came 14 ms after a release, and the
segment counted as on time. Holding requests until the next sample would keep it, but needs a timeout with the same question. A segment that is withdrawn so before any fetch now counts as missed, which is true in both cases.
`TestSegmentThatAWallClockStepWithdrawsBeforeAnyFetchIsMissed`.

In Live 11000001 (simulated) an origin paused for 7.5 s and the feed then for 7.4 s. The origin answered probes in between, 7.5 s low, and its next sample of the feed nearly agreed. Twelve viewers released two segments about 2 s late.

| Attempt | Late releases |
|---|---|
| A sample that sets the estimate back, without a stated pause, voids the chunks before the next stated one | 10 of 24: five viewers had taken their *first* sample then |
| **A first or set-back sample is unconfirmed until a later chunk arrives. A pause that is stated before then voids the earlier chunks** (chosen) | 0 |
| Every stated pause voids the earlier chunks | Not built. It is less code, but a step of the feed's wall clock or a pause of 50 ms would cost every viewer three segments |

`TestSampleFromAPausedOriginMakesChunksBeforeTheNextJumpUnreliable`.

## Seeking

No event cancels a seek, so the page undid it, and could show frames meanwhile. Swallowing keys and hiding the timeline works only in Chromium. The page now has its own four controls, and the undo is deleted.
`TestSeekKeysChangeNothing` counts the seeks that no script started: 2 before, and 0 now. It no longer needs an overloaded computer to fail.

## New histories

600 simulated Live and Encoder histories ran from seed 11000001, the first 171 before the last of these fixes. Three failed: the two above, and Live 11000179, which lost a piece of the pack.

## A real broadcast

ffmpeg with 2 s segments and three viewers on loopback, one of them in Chromium with End and Home pressed every 5 s; one run on a busy machine. After a killed test pattern, all three counted 15 of 15 under a new stream ID.
One was then killed during 20 restarts of the encoder, half of them with higher numbers. At the end all counted 63 of 63 segments and 21 of 21 interruptions, and the other two missed none.

## Replaced checks

| Old | New | Why |
|---|---|---|
| The histories' upper bound on counts began at a viewer's first outcome | It also allows numbers that follow the viewer's first status and were assigned after its player was opened | In Encoder 9702152 **the viewer was right**. Its first status came at 34.27 s, and a primary that was cut off published two segments at 34.74 s and 38.54 s. It learnt of them after later outcomes, and counted them as missed. On 99f29543 the new bound admits exactly those two. In Encoder 10003580 it admits one whose feed was killed between numbering and publishing it |
| `TestSegmentsLostInAnOutageOfTheSourceAreCounted`, and the script with an outage of 32 s and a playlist of 24 s | `TestOutageOfTheSourceIsCountedOrStartsANewRun` | Exact within the playlist, and an interruption beyond it |
| `TestSeekKeysChangeNothing` waited for two seeks | It requires none | Its other checks are unchanged |

A second reader accepted all three. The wider bound applies only to a viewer that joined late, and is cut at its true arrival and at the distinct published segments.

The source grew by about 100 lines, a third of them the page's controls. Only the ingest shrank.

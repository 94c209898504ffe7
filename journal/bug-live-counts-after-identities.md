# Wrong live counts that segment identities left

Real processes on loopback: ffmpeg with 2 s segments, an 8 s deadline and three viewers, one run each. Each served segment was matched by its hash with the encoder's files.

| Scenario | Result |
|---|---|
| Ctrl-C with a standby, the server down for 6 s | The end is delivered and the standby exits. 7 segments counted |
| The same, down for 29 s | The primary exits with its error, and the standby continues the stream. 33 of 33 counted, none twice |
| A URL without `Last-Modified`; restarts of the broadcaster, the encoder and both | 59 of 59 counted, 2 interruptions |
| The same with an encoder that repeats its output byte for byte | After the restart of both, the 14 segments that viewers had already played were not sent. A lagging cache gives the same input, so the manual states it |
| An upgrade from bf0ac614 during a stream | 24 of 24 counted, none twice, 1 interruption |
| The same after an ended stream | A new stream ID, and 12 of 12 |
| 20 restarts of the encoder, 3.6 s apart | **18 of 35 segments were neither sent nor counted**, and 2 interruptions. With the fix below, 35 of 35 played and 20 interruptions, in two runs |

## Fixed

- **An encoder that restarts after each segment.** Every run writes the same first playlist, and the ingest took equal text for no change. A playlist of one entry now also needs
  the same modification time; otherwise its segment is compared. Comparing at every reload would download it again twice per segment, so a URL without `Last-Modified` still shows only the last such run.
  `TestEncoderThatRestartsAfterEachSegmentIsFollowed`.
- **Two broadcasters on air across a restart of their encoder** gave four interruptions for two. Counting distinct runs would miss the second takeover by a standby with its own encoder.
  A change of run is therefore no interruption only if its first segment already has a number. `TestTallyCountsEachRestartOfTheEncoderOnce` has both cases.

## Open

- **Live 9500039** (simulated) counted 59 on time where the player saw 58. It failed again in 2 of 15 replays, with a memory limit of 1,500 MiB. The segment was released at 55.63 s, 0.37 s before its true deadline, and was gone
  at the next reload. The first guess, a history that ends before the player's last reload, was wrong: in four histories 747 ms or more lay between. An origin's clock had paused until 53.8 s. Viewers then
  replace their estimate with the next sample, however slow, and take its whole round trip for lost time. A passing replay showed a withdrawal with 2.4 s of lost time at 55.633 s, with that segment next.
  Recounting each release that follows its corrected deadline would count served, punctual segments as missed, up to two minutes of them after a new epoch. The estimate needs a second, faster
  sample before it withdraws anything. The history's check is unchanged. `TestKnownIssueSlowClockReplyWithdrawsASegmentThatCountsAsOnTime`.
- **A jump in the media sequence** is the same run if it exceeds the elapsed time by at most 64 segments. Taking every jump past the last segment for a new run was tried. It removes the false misses, but
  a source that is down for longer than its playlist then reports an interruption in place of an exact count (`TestSegmentsLostInAnOutageOfTheSourceAreCounted`). That is the commoner fault: the other needs
  an encoder that numbers by the clock, and an outage over its first two segments. `TestKnownIssueEncoderRestartWithHigherNumbersDuringAnOutageCountsFalseMisses`.
- **A killed rehearsal** of 5 segments and a broadcast of 6 gave 11 on time and an interruption (real). A broadcaster that restarts with its encoder leaves the same records, so the operator would
  have to declare a new stream. A flag in the checkpoint would cover only `--test-pattern`. `TestKnownIssueKilledRehearsalSharesItsCountsWithTheNextBroadcast`.
- **Over 15 restarts while a viewer is offline.** A status has 16 ranges, so the viewer never learns of the earlier runs. After 20 restarts (real), a killed viewer counted 15 of 22 misses, a stopped one 18, and both 15 interruptions. More ranges only move the bound;
  a running total of restarts in each range would remove it, and changes the signed formats. `TestKnownIssueOfflineViewerCountsOnlyTheLatestRestartsOfTheEncoder`.
- **`TestSeekKeysChangeNothing`** failed once on overloaded cores: after the End and Home keys the page showed 0 1 2 1 2 3. It passed alone. The page may show frames at the
  seek's target before it undoes the seek; that is not confirmed, and no test triggers it on purpose.

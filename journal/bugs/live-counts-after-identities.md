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

Six more stayed open at first, and are in [live-unknown-counts.md](../live-unknown-counts.md). What was learnt of them then:

- **Live 9500039** (simulated) counted 59 on time where the player saw 58. It failed again in 2 of 15 replays. The segment was released 0.37 s before its true deadline, and was gone
  at the next reload. The first guess, a history that ends before the player's last reload, was wrong: in four histories 747 ms or more lay between. An origin's clock had paused, and viewers
  took the whole round trip of their next sample for lost time.
- **A killed rehearsal** of 5 segments and a broadcast of 6 gave 11 on time and an interruption (real).
- **After 20 restarts of the encoder** (real), a killed viewer counted 15 of 22 misses, a stopped one 18, and both 15 interruptions.

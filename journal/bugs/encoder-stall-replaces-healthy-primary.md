# A stall of the encoder replaced a healthy primary

- **Found by** a model that tested the live stream on the real programs and wrote none of the code.
- **Symptom.** Both broadcasters read one ffmpeg, which stalled for 10 to 30 s and caught up. The standby took over, and the primary exited.
- **Cause.** The backlog backdates a burst, so three segments that had just arrived seemed 8 s old. The primary had them too, behind a chunk of padding.
- **Fix.** The standby times the primary from when it received those segments. A pause between them starts that time again, because it may have read the first just before the stall.
- **Cost.** After such a pause a takeover is up to 1.5 segment durations later.
- **Test.** `TestStallOfASharedEncoderCausesNoTakeover`.

# A handback lost segments without counting them

- **Found by** a model that tested the live stream on the real programs and wrote none of the code.
- **Symptom.** While the standby was on air, the primary was started, and its encoder 3 s later. Viewers lost 7 to 11 s and counted no miss.
- **Cause.** A broadcaster without a segment replaced one that had some. Its encoder then began at number zero, which reads as if nothing had been written meanwhile.
- **Fix.** A starting broadcaster that finds another on air with a running stream waits until its own encoder has delivered a segment, or [the other stream is over](waiting-broadcaster-without-encoder-replaces-stream.md).
  With the same encoder it does not wait, because the position then accounts for every segment.
- **Rejected.** Counting the time would report the loss without avoiding it, and would count segments that no encoder wrote after a failure of the only broadcaster.
- **Limit.** It decides by the first origin that answers within 2 s. If none does, or that one has lost the other broadcaster, it goes on air at once as before.
- **Tests.** `TestHandbackWaitsForTheNewEncoder`, `TestPrimaryWithoutAnEncoderGoesOnAirOnlyAfterTheOtherStreamEnds`.

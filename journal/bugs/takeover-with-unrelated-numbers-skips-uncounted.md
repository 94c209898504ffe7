# A takeover between unrelated encoders is off by their difference in delay

- **Found by** a model that tested the change in [segment-identity.md](segment-identity.md) and wrote none of the code.
- **Symptom.** The standby's encoder was started 40 s before the primary's. When it was 3.5 s ahead, viewers played 0 1 2 3 5 and counted no miss. When it was 3.5 s behind, they played 0 1 2 3 3 4.
- **Cause.** The two have different bytes, numbers and timestamps, so only the time of arrival relates them. An encoder that is 3.5 s behind writes its playlist at the same times as a level one that cuts 0.5 s earlier.
- **Attempt.** Trusting the media sequence solves it for encoders that start together. Trusting it further [lost three segments](standby-encoder-started-later-loses-segments.md) of an encoder that had no delay.
- **Measured.** One source fed two ffmpeg encoders with `program_date_time`: one through a delay of 3.5 s, and one without a delay that started 3.5 s later. Their second segments, 3.5 s apart in content,
  had the same number and first timestamp, and their `EXT-X-PROGRAM-DATE-TIME` and modification times were within 6 ms. So none of these can tell the two apart.
- **Not built.** Always skipping and counting a segment would be wrong for level encoders, and too little for a longer delay. `EXT-X-PROGRAM-DATE-TIME` is optional, and helps only if it is the time of capture on a shared clock. Modification times show when an encoder wrote a segment, so they include its delay. Comparing pictures needs a decoder.
- **Way around it.** Let both broadcasters read one encoder, or give two encoders the same input and settings.
- **Test.** `TestKnownIssueTakeoverByAnUnrelatedEncoderIsOffByItsDelay` is an expected failure.

[live-identity.md](../live-identity.md) replaced this mechanism, and has the outcome and the present test.

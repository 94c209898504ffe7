# A restarted encoder with byte ranges lost segments uncounted

- **Found by** a model that tested the change in [segment-identity.md](segment-identity.md) and wrote none of the code.
- **Symptom.** ffmpeg with `single_file` was restarted on the same film. Four segments were neither played nor counted.
- **Cause.** A byte range has no modification time. The new run was held as stale for 16 s, and its segments then passed for already read.
- **Fix.** A truncated media file shows the restart at once. If a restart repeats its output, the segments not taken count as missed.
- **Cost.** Behind a URL the wait of 16 s remains.
- **Test.** `TestEncoderRestartWithTheSameByteRangesHidesNoLoss`

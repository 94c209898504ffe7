# An appended playlist hid a restart of the encoder

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** ffmpeg with `append_list` was down for 20 s, and viewers counted nothing.
- **Cause.** The media sequence continued, and a discontinuity started no run.
- **Fix.** A discontinuity starts a run unless its segment is known to have followed on time, and no lookup crosses one. Counting every discontinuity was rejected: a playout of several files has them without a gap. In 5 of 600 seeds the first version missed a pause during which the broadcaster started on an undated source, because it took the time of its first load for that of the listed segments.
- **Test.** `TestDiscontinuityIsAnInterruptionOnlyAfterAPause`.
- **Cost.** A discontinuity during an outage of the broadcaster is an interruption, even if nothing was lost.

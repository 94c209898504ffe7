# A film was "Ready to play" at 1%

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A Matroska film of 30 s whose timestamps begin at one hour then took 118 s to arrive.
- **Cause.** Cue times were taken for playing times.
- **Fix.** Times count from the first cue. The duration is reduced too, unless a cue lies beyond it, which shows that it already counts from there.
- **Test.** `TestMatroskaAsEditorsAndMuxersWriteIt`

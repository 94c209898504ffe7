# `publish` refused a finished file as open for writing

- **Found by** a run of CI under load, in `TestPublishNeedsConfirmationOnlyForALargeChange`.
- **Symptom.** "A program has the source files open for writing", although the test had closed them.
- **Cause.** The check looked once. The probable holder, which was not observed, is a child of a parallel test: it keeps each inherited descriptor until its exec. A script that copies files and starts programs can do the same.
- **Fix.** The command looks again for up to 10 s. A write during that wait is still noticed.
- **Test.** `TestSourceIsRefusedOnlyIfAWriterOutlastsTheTimeout`
- **Cost.** The refusal of a file that stays open comes 10 s later.

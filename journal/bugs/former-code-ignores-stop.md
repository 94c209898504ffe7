# The former code, published as a higher version, ignored a stop

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** After an update to the code of 0.5.0, SIGTERM to the first process stopped nothing.
- **Cause.** The parent only closed the child's standard input, which 0.5.0 does not watch.
- **Fix.** An interrupt signal follows after 5 s. A child of this release ignores repeated signals, so a slow orderly stop is not aborted; the parent still ends at its second one.
- **Test.** `TestStopReachesABuildThatIgnoresItsStandardInput`.
- **Cost.** Such a stop takes 5 s longer. On macOS a second signal ends only the parent, and the child finishes its stop. 0.5.0 never removes `former-VERSION`, which takes 31 MB.

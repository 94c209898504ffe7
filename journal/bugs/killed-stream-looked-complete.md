# The counts of a killed stream looked complete

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A viewer that was cut off when the broadcaster and the origin died counted 5 of 10 segments and no interruption. In Live 40200511 one counted 14 of 16.
- **Cause.** An unknown end counted as zero. In the history the viewer also stayed at an origin without a checkpoint, while the other had one.
- **Fix.** Two minutes without a chunk or a signed end are an interruption, until the stream resumes. A viewer with a running stream searches when its origin has none.
- **Test.** `TestStreamThatStopsWithoutAnEndIsAnInterruption`, `TestViewerOfARunningStreamLeavesAnOriginThatHasNoCheckpoint`, and every history that ends with a kill.
- **Cost.** A viewer that is offline for two minutes shows an interruption until it reconnects.

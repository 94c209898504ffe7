# An upload over a lossy link is sometimes late (open)

- **Found by** `TestEveryChunkCrossesALossyLinkInTime`, whose simulated runs vary with the order of goroutines.
- **Symptom.** At 2% loss, one chunk takes over 5 s: in 2 of 127 runs of 9608cf5, and in 1 of about 160 since. No segment was lost in the run that was read.
- **Cause.** Not diagnosed. In that run it was the first chunk, on new connections.
- **Fix.** None yet. The test is unchanged, so it fails that often.

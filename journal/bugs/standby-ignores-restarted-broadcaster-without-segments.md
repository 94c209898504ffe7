# A standby ignored a restarted primary without segments

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** A primary was restarted while its encoder was dead. The standby never took over.
- **Cause.** Every run without a segment was taken for a pre-roll.
- **Fix.** The position shows whether the stream, in any run, has had a segment. See [segment-identity.md](segment-identity.md).
- **Cost.** None.
- **Test.** `TestStandbyReplacesARestartedPrimaryWithoutSegments`

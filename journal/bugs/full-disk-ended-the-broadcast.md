# A full disk ended the broadcast

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `--record` filled the disk of the operator's directory, and the broadcaster exited with "no space left on device".
- **Cause.** Each publication replaced the sequence file by a new one, and the recording left no reserve.
- **Fix.** The recording leaves 32 MiB free, which also protects an encoder or a server on that disk. If the disk is full anyway, the sequence file is overwritten in place. Two slots would have needed a new format for a rare case.
- **Test.** `TestFullDiskStopsNoBroadcastAndKeepsItsNumbers`, `TestRecordingLeavesSpaceForTheBroadcast`.
- **Cost.** A loss of power during such an overwrite can damage the file, which is reported. A copy-on-write file system that something else fills still stops the broadcaster.

# A signal could fail a rename or make a file look like a copy

A model that audited the raw system calls found it by reading. It was reproduced with injected errors only, not on a real volume.

**Cause.** Network and FUSE volumes can return `EINTR`, and the Go runtime signals its own threads. Package `disk` repeated only its syncs. An interrupted `statfs`, `fstat` or
exclusive rename was reported as a failure, and an interrupted `statx` gave a birth time of zero, which changed the file's ID.

**Fix.** These calls are repeated, at no cost otherwise. The first fix missed `name_to_handle_at` and the `statx` of `ReadMountedFileID`, whose
interruption gave an ID without a handle, or an empty one.

**Test.** `TestInterruptedSystemCallsAreRepeated`, which needs `strace`.

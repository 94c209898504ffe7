# `publish` accepted paths that no Mac can open

- **Found by** a model that tested access and stated limits and wrote none of the code, by reading the code.
- **Symptom.** A path of 1,024 bytes was accepted, but that limit of macOS includes the member's output directory and the pack's name. It was not run on a Mac.
- **Cause.** The limit was applied to the relative path.
- **Fix.** A new path may have 896 bytes with its pack's name, which leaves 126 for the output directory. Members still accept 1,024, and a correction may keep a path that is published. A new pack cannot be called `pollen~1` either, which Windows may take for the state directory.
- **Test.** `TestNewPathLeavesRoomForAMembersDirectory`, `TestCorrectionKeepsALongPathThatIsPublished`

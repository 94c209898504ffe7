# A lost correction was laid out without its padding

- **Found by** a model that tested the fixes to publishing and wrote none of the code.
- **Symptom.** After a recovery, unchanged files in pieces of 1 MiB got a new version, and the pack stayed unpadded.
- **Cause.** An equal total size was taken as proof of a [layout of an earlier release](large-pieces-keep-more-than-documented.md), but both layouts can have it.
- **Fix.** The padded one is tried first.
- **Test.** `TestLostPaddedLayoutIsReproduced`

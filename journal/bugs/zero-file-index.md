# A file index of zero passed for unique on Windows

A model that read the code and wrote none of it found it. Some remote file systems have no index, so a copy of a file had the identity of the original. The creation time is now added for them. No such volume was run. Test: `TestCopyHasAnotherIDOnAVolumeWithoutFileIndexes`.

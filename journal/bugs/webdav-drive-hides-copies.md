# On a WebDAV drive a takedown missed a copy

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A takedown was confirmed although a subdirectory had a copy.
- **Cause.** Such a drive gives every file the index 0, so `os.SameFile` held for any two paths, and the search excluded each subdirectory as an output directory.
- **Fix.** Without indexes, or if a file equals its own directory, the resolved paths decide.
- **Test.** `TestPathsDecideOnAVolumeWithoutFileIndexes`, under Wine with the documented index.
- **Cost.** Two drive letters for one such share count as different directories.

# A moved file revealed the name of a directory under embargo

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** One correction withdrew a film and added another in a directory that was declared for an embargo. The ident that both had counted as moved, so members saw `Surprise Film/ident.mp4`.
- **Cause.** A renamed public file needed no declaration, and only the previous version's directories counted as hidden.
- **Fix.** It needs one if `--into-embargo` names its directory, or if that is new and has new hidden contents. The first attempt counted any hidden file, and refused the plain rename of a mixed directory.
- **Test.** `TestMovedFileDoesNotRevealTheDirectoryOfAHiddenOne`
- **Cost.** None.

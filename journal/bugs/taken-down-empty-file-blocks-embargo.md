# A taken-down empty file blocked an embargo

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** After the takedown of a directory with an empty file, `--embargo "*"` refused every other empty file.
- **Cause.** All empty files have one digest, so each seemed to evade the takedown.
- **Fix.** An empty file evades none.
- **Test.** `TestEmbargoAcceptsAnEmptyFileAfterATakedownOfAnother`

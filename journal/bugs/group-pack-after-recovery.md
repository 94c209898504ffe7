# A group's pack went to everybody after a recovery

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** `recover` asked for the files of the jury's pack, and the operator mistyped its name. They were published for everybody.
- **Cause.** The check for a repeated group's pack skipped a pack whose record was lost.
- **Fix.** While that record is lost, a new pack needs an explicit `--group`.
- **Test.** `TestLostGroupPackNeedsTheAudienceOfANewPack`
- **Cost.** A public pack also needs `--group` until the lost record is restored.

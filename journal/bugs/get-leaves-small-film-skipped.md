# Get of a full film left its small one skipped

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After Skip and Get of a full film, the edition lacked it and claimed 0 missing bytes.
- **Cause.** That of [the removed original](remove-of-original-deletes-small-film.md).
- **Fix.** The same.
- **Test.** `TestSmallFileFollowsItsOriginal`, `TestMemberThatNamesAFileOverridesItsDerivedSkip`
- **Cost.** None.

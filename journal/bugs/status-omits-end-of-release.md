# `pollen status` omitted the end of the release

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** After `release_end` it still said "downloading", with a time left.
- **Cause.** Only the page and `--json` used `Notice.HasEnded`.
- **Fix.** The text has a line for it.
- **Test.** `TestStatusSaysThatTheReleaseHasEnded`
- **Cost.** None.

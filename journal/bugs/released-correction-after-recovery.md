# A recovery republished a released pack in the clear

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** The lost version was a correction. `publish` refused its unchanged files with the documented `--outside-embargo .`, and once they were named, complete members fetched the whole pack again.
- **Cause.** [The earlier fix](released-film-after-recovery.md) kept the keys only if they gave the signed root, and a correction has other padding.
- **Fix.** The catalog keeps a released embargo's digests while there is room, and they decide which files keep its key. Without them, as in an earlier release's catalog, the pattern decides if the result may differ from the lost version only in padding; while another embargo is unreleased, [those files must be named](released-pattern-opens-held-film.md).
- **Cost.** 9 bytes of the catalog for each released file, within the same limit of 512. Without digests, a pack that was corrected after its release can still be fetched again.
- **Still open.** The command now works and the films stay in place, but the origin still sent four complete members 81.7 MB of an 80 MB pack. With a clear pack of 8 MB it sent 8.6 MB. The new version has no patch, so members probably trade until its file table arrives. No fix for that has been tried.
- **Test.** `TestKnownIssueLostCorrectionIsRepublishedWithoutAPatch`, `TestReleasedFilmKeepsItsKeyAfterALostCorrection`

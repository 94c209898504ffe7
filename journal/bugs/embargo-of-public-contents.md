# An embargo accepted contents that were public in another pack

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** `publish --embargo` succeeded and did not name the clear copy, which that pack's members could already play.
- **Cause.** Only the versions of the published pack were searched for readable contents.
- **Fix.** A new embargo is refused if, subtitles aside, its whole audience gets all of its files in the clear with other packs. Any other readable copy is named in the output. Those are plain use: a jury's screener, a shared logo or trailer, an encore, a copy that was withdrawn.
- **Cost.** To move a public film under embargo in another pack, withdraw it first. A copy that only a lost record lists is not found.
- **Test.** `TestEmbargoOfPublicContentsNamesTheClearCopy`, `TestEmbargoOfAPublicFilmIsRefusedUntilTheCopyIsWithdrawn`, `TestEmbargoHidesAGroupsFilmOnlyFromOtherMembers`, `TestEmbargoAcceptsASharedLogoAndTrailer`, `TestEmbargoAcceptsAReleasedFilmOfAnotherPack`

# A recovery put a held film under a released key

- **Found by** a model that tested the embargo guards and wrote none of the code.
- **Symptom.** A pack had `*`, released, and `Tide*`, held. The film was renamed and stayed held. After a recovery from a catalog without digests, `--yes --outside-embargo .` published it under the released key, and a member read it.
- **Cause.** [An earlier fix](released-correction-after-recovery.md) let the released pattern choose the key, and took the size of the lost table as evidence that no file had left an embargo. That size is the same under any key.
- **Fix.** While any embargo is unreleased, a file that gets its key in this way is an escape by its own path. Once it is named, it keeps the released key. The held embargo's digests are no exemption, since they do not identify a new cut.
- **Second fix.** Another model found that a subtitle which was encrypted again made up for the size of a held film that became clear. The size is now no evidence once any file gets its key in this way: `TestReencryptedSubtitleDoesNotHideAClearHeldFilm`.
- **Third fix.** A renamed new cut of about the same size still joined another unreleased embargo. An encrypted file must now be named if its embargo's digests lack it, or if there are none and another unreleased embargo of the pack may have had it: `TestRenamedCutUnderAnotherEmbargoIsAnEscapeAfterALostCorrection`. A check for an empty embargo would miss a film whose subtitles stay.
- **Cost.** Such a recovery needs `--outside-embargo` for each released file or its directory, as it did before that fix.
- **Test.** `TestReleasedPatternDoesNotOpenARenamedHeldFilm`

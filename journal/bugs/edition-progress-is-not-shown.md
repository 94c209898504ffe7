# The page showed no progress during an edition

A model that used the pages of 0.5.0 in Chromium, and wrote none of the code, found it. The headline and the list stayed at 1%. A suspended edition was still said to be replaced film by film, and Always to be "also offered".

**Cause:** the share and the list's refresh ignored editions, and the sentence ignored two states.

**Fix:** the headline shows the edition that goes first, and each state has its sentence. **Not fixed:** a suspended edition's films are listed apart, because after two corrections nothing proves which full film a name stands for (`TestKnownIssueSuspendedEditionListsAnUnchangedFilmTwice`). That was first listed as a limit, but an edition that signed the digest of each original would prove it. It needs a new format. On a disk too small for the full pack, posters and subtitles arrive only once the member has chosen what fits, because a store pauses as a whole. That choice now spares the subtitles of a finished small film.

**Test:** `TestPageOffersTheEdition`, `TestEditionSentenceFollowsItsState`, `TestSkippingTheOriginalOfAFinishedSmallFilmSparesItsSubtitles`.

**Cost:** None.

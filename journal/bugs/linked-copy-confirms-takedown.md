# A copy of a directory confirmed a takedown for the original

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A replacement invitation ran in a copy made with `cp -al`. The takedown counted as confirmed by all, while the original had the film.
- **Cause.** The copy kept the ID by which the dashboard linked the two invitations.
- **Fix.** [That ID is replaced by one that no copy keeps](replaced-invitation-unconfirmed.md).
- **Test.** `TestReplacementConfirmsOnlyFromTheSameLocation`

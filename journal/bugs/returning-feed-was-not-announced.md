# A returning feed was not announced

- **Found by** a model that read the code of 0.5.0 and wrote none of it.
- **Symptom.** After the broadcaster's link had been down for over two minutes, the origin sent no notice, so a viewer without a seed asked for nothing until its next probe, up to a minute later.
- **Cause.** Only a new epoch caused a notice.
- **Fix.** The end of a reported loss causes one too.
- **Test.** `TestOriginTellsItsViewersThatALostFeedHasReturned`.
- **Cost.** One paced notice for each viewer.

# A silent higher variant was accepted

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** Viewers played a higher variant without audio, and nothing warned.
- **Cause.** Only the lowest variant was checked.
- **Fix.** Every variant is. A silent one is refused at the first segment, and later left out.
- **Cost.** None.
- **Test.** `TestSilentHigherVariantIsNotBroadcast`

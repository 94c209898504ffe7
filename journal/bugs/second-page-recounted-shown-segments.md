# A second page recounted segments that were shown

- **Found by** a model that read the code of 0.5.0 and wrote none of it.
- **Symptom.** A phone's page that fell behind made segments count as missed which the computer had shown.
- **Cause.** Pages reported only their skips.
- **Fix.** Each poll names the segment on the screen, and such a segment is not recounted. Ignoring other devices would hide the misses of a member who watches only there.
- **Test.** `TestSegmentThatAnotherPageHasShownIsNotMissed`.
- **Cost.** None.

# The spool assumed the default deadline

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With segments of 250 ms and a deadline of 3 s, about 85 kills made two pairs write off 4 pieces.
- **Cause.** The spool kept possible answers within 3 publications of a request, but a deadline can span 12.
- **Fix.** The distance follows from the stream, and is 12 while none is known. The kills were not repeated.
- **Test.** `TestSpoolKeepsEveryPossibleAnswerWithinALongDeadline`.
- **Cost.** Up to eight deadlines of expired chunks on the disk, as with the default.

# A flood of bitmaps stalled a member's other swaps

- **Found by** a model that tested what one modified member can do and wrote none of the code.
- **Symptom.** With 190,000 pieces, 500 kB/s of 9-byte bitmaps cut an honest pair from 3.1 MB to 0.4 MB in 15 s.
- **Cause.** Each bitmap costs a pass over the pieces under the engine's mutex.
- **Fix.** A session ends beyond 10 bitmaps a second, with a burst of 200. An unmodified member sends at most 24 while it gains the whole pack. A limit on all announcements was rejected, because their honest rate grows with the swap rate.
- **Test.** `TestFloodOfBitmapsEndsTheSession`

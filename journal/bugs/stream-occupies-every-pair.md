# The stream occupies every pair of a small audience (open)

- **Found by** a model that read the code of 0.5.0 and wrote none of it.
- **Symptom.** Ten simulated viewers held 40% of a pack of 3 MiB after 150 s of a stream, and six 63%. Without a stream, six completed within 50 s on half the budget.
- **Cause.** A pair has one session, for one content, and the stream has priority. Where every member is a partner for the stream, only the origin's grants add to the pack. The guess was that idle sessions block the pairs, but these are busy.
- **Fix.** None. Yielding idle sessions would change nothing, and keeping pairs for the pack would take partners from the audience that has the fewest. Two contents in one session need a new protocol.
- **Test.** `TestKnownIssueSmallAudienceTradesNoPackWhileItWatches`.
- **Cost.** The pack completes after the stream.

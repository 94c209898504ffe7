# A restart of the origin cost viewers 80 s

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With 60,000 invitations on 2 MB/s and ten viewers, a restart of 2 s cost up to 20 segments.
- **Cause.** The delay after a failed attempt was spread as if every invited member watched. So were the probes that detect a dead connection.
- **Fix.** Each reply states the origin's viewers divided by its share, and the spread uses the highest such number of the session. Doubling up to the full spread was rejected: the first delay is still up to 22 s, a longer outage reaches 90 s again, and a real audience of 600,000 would return four times too fast.
- **Test.** `TestSmallAudienceOfManyMembersResumesWithItsOrigin`.
- **Cost.** An optional field of up to 6 bytes in `LiveStatus`. A viewer that has never reached an origin still assumes all members.

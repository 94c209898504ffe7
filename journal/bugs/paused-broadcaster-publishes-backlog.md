# A paused broadcaster published its backlog as new

- **Found by** a model that tested the member's pages in a browser and wrote none of the code.
- **Symptom.** After a SIGSTOP of 20 s the picture was 35 s behind the camera, shown as live, and still 32 s behind after 108 s.
- **Cause.** A deadline ran from the publication, whatever the age of the segment.
- **Fix.** A stale segment is skipped and counted. See [segment-identity.md](segment-identity.md).
- **Cost.** The segments of a long pause are not played.
- **Test.** `TestStaleAndLostSegmentsAreCountedAndNotPublished`, `TestSegmentsStateTheirAgeAfterAPause`

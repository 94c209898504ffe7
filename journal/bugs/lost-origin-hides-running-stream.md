# One lost origin hid a running stream

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** The stream went on through one of two origins. Members who started 125 s later were told that it had ended.
- **Cause.** The other origin ended the stream for its viewers, and passed on a checkpoint that members took for an expired announcement.
- **Fix.** Such a checkpoint only has the age of its signature. A viewer accepts an origin's own end only after [trying the others](viewers-stay-on-origin-without-feed.md).
- **Cost.** A member who starts after a broadcaster was killed shows it as on air for up to ten minutes from the kill, like the other members.
- **Test.** `TestCheckpointOfOneOriginDoesNotHideARunningStream`

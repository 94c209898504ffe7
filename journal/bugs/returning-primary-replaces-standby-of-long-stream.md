# A primary replaced an unseen standby over 18 hours into a stream (narrowed)

- **Found by** reading the fix of [the returning primary](returning-primary-replaces-unseen-standby.md). It was not run on the real programs.
- **Symptom.** A primary returned before its encoder, and for 2 s reached only an origin that had never seen the standby. Viewers counted 17 of 18 segments.
- **Cause.** A standby starts 65,536 or more numbers higher, so its origin refuses the primary's padding. But an epoch is at least the wall clock in seconds, which passes that margin after 18 hours.
- **Fix.** If the last stream that it knows has not ended, and the wall clock has passed that margin, a primary waits for every origin or for its encoder.
- **Cost.** While an origin is down there is no pre-roll if the previous stream started over 18 hours ago and was killed instead of ended.
- **Still open** if neither the primary's state nor any origin that answers knows of the stream. That looks like a first stream with one origin down, which needs its pre-roll.
- **Tests.** `TestHandbackLateInAStreamWaitsForTheOriginOfTheStandby`, and for the rest `TestKnownIssuePrimaryWithoutAnyRecordReplacesTheStandbyOfALongStream`.

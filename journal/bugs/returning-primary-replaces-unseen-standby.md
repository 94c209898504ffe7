# A returning primary replaced a standby that it had not seen

- **Found by** reading the code.
- **Symptom.** A primary was started before its new encoder, while its link was down for 2.6 s. Its padding replaced the working standby, and viewers played 5 6 9 10 and counted no miss.
- **Cause.** It waited for its encoder only if the first answer came within 2 s and showed a recent chunk of the standby. No answer, a restarted origin, one that had lost the standby and a standby
  that was briefly cut off all passed for "nobody is on air". A run that restarted above higher numbers did not check at all.
- **Fix.** Without a segment of its own, a primary needs an answer. Unless that is current, it gives the other origins 2 s. It leaves another's running stream alone until that has been silent for 110 s.
  It asks again before it restarts above higher numbers, and then waits for an origin that has that run, or for all.
- **Cost.** After another machine's broadcaster was killed, the pre-roll starts up to 110 s later, and stopping the new one before that does not end the stream. With an origin down, a start can take 2 s longer.
  If the members also know a killed run that no reachable origin has, there is no pre-roll until the encoder works.
- **Later fixes.** [A stream of over 18 hours](returning-primary-replaces-standby-of-long-stream.md), and [the wait for a stopped origin](broadcaster-waits-for-stopped-origin.md).
- **Tests.** `TestHandbackWaitsForTheNewEncoderIfNoOriginShowsTheStandbyAtOnce`, `TestPrimaryWithoutAnEncoderKeepsTheStreamOfAKilledStandbyFromExpiring`, `TestPreRollStartsAlthoughAnOriginIsDown`.
  On the real programs the first case now plays every segment.

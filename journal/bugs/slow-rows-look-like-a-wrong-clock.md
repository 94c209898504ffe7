# Slow rows voided the verdict

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A coordinator repeated its rows for 20 s across the deadline. The dashboard raised the alert for a wrong clock, and 12,000 punctual members became unknown.
- **Cause.** All pages of a batch have the time of its start, and a lag that grew by a second each second counted as steady.
- **Fix.** Clocks are compared in the polls, less the round trip. The rule about lags is deleted.
- **Tests.** `TestSlowAnswerIsNoWrongClock`, `TestOutcomeOfOneMember`
- **Cost.** A wrong clock shows only at a poll, of which one is at the deadline.

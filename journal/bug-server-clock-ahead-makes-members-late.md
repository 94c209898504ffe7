# A server's clock that was ahead made members late for good

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Cause.** A finish time was taken once.
- **Fix.** One that lies in the future is replaced by the member's own, once the two clocks agree. Clamping it to the present was rejected, because a clock that is behind would then make late members punctual.
- **Limit.** It needs a report before the wrong time has come. Idle members were still late 7 minutes after the deadline, and punctual once they restarted. `TestKnownIssueCompletionUnderAFastServerClockIsLateUntilTheNextReport` shows it. Shifting the stored times with a step of the clock has not been tried.
- **Test.** `TestServersClockThatWasAheadMakesNobodyLate`

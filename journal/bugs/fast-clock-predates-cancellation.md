# A fast clock moved a cancellation before the deadline

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A cancellation 15 s after the deadline made a member late whose clock was 2 minutes ahead.
- **Cause.** The member stated a time of the operator's clock among its own, and the dashboard subtracted the member's offset.
- **Fix.** The member compares that time only with the deadline. It dates the loss at its own deletion of the film if the cancellation was in time, and otherwise when it notices.
- **Related.** The model test showed that a slow clock, like [a fast one](fast-member-clock-hides-loss.md), hid one of two losses during an outage.
- **Tests.** `TestLossByACancellationSpansTheDeadlineOnlyIfItPrecedesIt`, `TestVerdictMatchesTheTrueStateInRandomHistories`

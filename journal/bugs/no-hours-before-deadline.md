# The page asked for gigabits when no stated hour preceded the deadline

- **Found by** a model that tested the member's page and wrote none of the code.
- **Cause.** The required rate divided by one second.
- **Fix.** The page and `status` name the hours.
- **Test.** `TestOutlookNamesEachConditionWithoutSystemErrors`, `TestPageNamesTheHoursIfNonePrecedesTheDeadline`

# A new cut under a fast clock escaped a scheduled takedown

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** The server, on which the commands ran, was a day ahead during one `publish`. The member kept the new cut after the takedown's time, and counted as confirmed. The list said that its contents were published elsewhere.
- **Cause.** The signer's clock alone ordered a publication and a scheduled time. [Comparing it with the servers'](commands-under-wrong-clock.md) shows nothing if they share it.
- **Fix.** `publish` cannot know, so it signs what it assumed: a takedown that seems due and omits files at its paths gets `OmitsLaterFiles`. The dashboard records when it first saw that, along with the uptime, so that the record follows a correction of the clock.
  If that moment turns out to precede the takedown, nobody counts as confirmed. Until the takedown's time, the dashboard and the list ask for the `publish` to be repeated, which adds the cut and clears the mark.
- **Rejected.** Always adding the cut would delete the intended replacement of an expired film. Marking the takedown for good whenever it is seen as pending would let a slow clock at a boot void true confirmations.
- **Cost.** Two bytes of the catalog for each such takedown, and a new version after a scheduled takedown reads the pack records. Servers sign nothing, so the cut stays until the operator acts. Nothing is noticed if the server first sees the catalog after the takedown's time, or if only a reboot after that time corrects its clock.
- **Tests.** `TestCutUnderAFastClockMarksTheTakedownUntilItIsAdded`, `TestNobodyConfirmsATakedownThatOmittedFilesBeforeItsTime`

## Open: a slow clock

If the shared clock is set back before an applied takedown, a replacement at its path joins it, and members do not get it until the takedown is cancelled. The command sees exactly what it sees before the takedown.
A stored "latest time seen" would tell, but after a fast clock it would leave every new cut out, which is the worse error. `TestKnownIssueSlowClockAddsAReplacementToAnAppliedTakedown` shows it.

The limit of a slow clock [has since been removed](slow-clock-adds-replacement-to-takedown.md).

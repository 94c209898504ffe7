# An ended stream started again

- **Found by** a model that tested the live fixes on the real programs and wrote none of the code. It also proposed the fix.
- **Symptom.** A broadcaster that had been replaced in its pre-roll went on air 4 s after the other ended the stream. With a delayed input, viewers got segments 5, 6, 7, 5, 6, 7.
- **Cause.** The first fix of [the stopped standby](stopped-standby-ends-primary-in-pre-roll.md) took every ended stream for a trial.
- **Fix.** That broadcaster exits if its encoder delivered during the other stream. Otherwise it stays off air until its first segment.
- **Cost.** If the primary's encoder starts during a trial of the standby, stopping the standby also stops the primary.
- **Test.** The first case of `TestPrimaryReplacedInItsPreRollOutlivesTheStandbysStream`, which had required the restart.

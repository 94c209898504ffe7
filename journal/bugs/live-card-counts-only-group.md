# The live card counted only the shown pack's audience

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** While a jury's pack was due next, it showed 0 viewers and 0 missed segments. The alert for restricted members had the same fault.
- **Cause.** Members outside the audience were skipped before everything was counted.
- **Fix.** What depends on no pack is counted first.
- **Test.** `TestViewersOutsideTheAudienceOfThePackAreCounted`

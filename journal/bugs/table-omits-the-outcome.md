# Punctual members seemed late after a late correction

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The table showed the time at which they had the correction, and only the export said `on_time`. Nothing explained an undetermined verdict.
- **Cause.** The page did not show the outcome.
- **Fix.** Each row has it, and the card says why members are unknown.
- **Tests.** `TestPageShowsOutcomesAfterALateCorrection`
- **Cost.** None.

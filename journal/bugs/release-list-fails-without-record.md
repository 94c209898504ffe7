# The list of embargoes failed if a pack record was lost

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** `pollen release DIR` printed the embargoes and exited with status 1.
- **Cause.** It returned the error of any pack that it could not open.
- **Fix.** A missing record, which is normal after a recovery, gives a warning that says to publish the pack.
- **Test.** `TestReleaseListsEmbargoesWithoutAPackRecord`

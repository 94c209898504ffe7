# A repeated handover replaced finished files with incomplete ones

- **Found by** `TestEmbargoHistories`, seed 22.
- **Symptom.** After a power loss during a correction, finished films lost their final paths, and seven pieces were fetched again.
- **Cause.** The crash fell between the retirement of the version with the files and that of a later one without a file table. The handover ran again, and found only the retained partial files of a still older version.
- **Fix.** If the target has its record and no active predecessor has one, only the retirements are repeated.
- **Test.** `TestCrashBetweenTwoRetirementsRepeatsNoHandover`
- **Cost.** None.

# A file that was deleted after the deadline made a stopped member late

- **Found by** a model that checked a record of real requests and wrote none of the code.
- **Symptom.** A member quit with all but one film, which was then taken down. After the deadline its owner deleted another film and started it. It was late, although it had had every required file.
- **Cause.** The dashboard took a lack that was checked after the deadline for one that had lasted since before it. The member continued its period although it now lacked another file.
- **Fix.** The member keeps the files that it has lacked throughout. Once none is left, it begins a period that says so, and the dashboard follows a lack no further.
- **Cost.** Up to 5 bytes for each missing file in `receipts`, saved whenever their number halves, and for each of the last 32. One optional field in a period.
- **Tests.** `TestLackEndsWhenNoFileHasBeenMissingThroughout`, "lacks only a file that it has lost since" in `TestOutcomeNeedsEvidence`

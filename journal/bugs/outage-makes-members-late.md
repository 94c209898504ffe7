# An outage of `serve` made members late

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A member that finished 39 s early through the second server was "completed late".
- **Cause.** The finish time was the time of receipt.
- **Fix.** A member stores when it first had each version, and reports that with its clock, of which only the difference counts. A coordinator states each row's age.
- **Cost.** The member's file `completions.json`, and about 20 bytes in a report.
- **Tests.** `TestOutageOfAServerMakesNobodyLate`, `TestFirstCompletionTimeOutlastsARepairAndARestart`

# `forecast` passed a release that the total would stop

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `apply --spent 4.94TB` left 60 GB, and the forecast planned 132 GB without `exceeds_total`.
- **Cause.** It summed the servers' counts without the signed start of the total.
- **Fix.** It adds the statement and subtracts the counts of its time, also when no server answers. The forecast after `publish` deducted nothing at all, and now does the same.
- **Test.** `TestForecastDeductsWhatIsStatedAsSpent`
- **Cost.** `publish` asks the servers once more before its forecast.

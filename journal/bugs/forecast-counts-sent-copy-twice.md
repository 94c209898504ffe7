# The forecast counted sent bytes up to three times

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** After 31 MB of a total of 55 MB, it asked for a higher total.
- **Cause.** The [first fix](forecast-ignores-spent-total.md) added the one count of `serve` for both its roles, and then forecast the delivered copy again.
- **Fix.** Each account counts once. An origin states what is left of each first copy, and the rest is deducted.
- **Test.** `TestForecastDeductsWhatTheServersHaveSent`

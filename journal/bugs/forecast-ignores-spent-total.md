# The forecast ignored what was spent of the total

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** With 21 MB of 30 MB spent, a pack of 20 MB did not exceed the total.
- **Cause.** It read no count.
- **Fix.** It asks the servers.
- **Cost.** Up to 2 s for a silent server.
- **Test.** `TestForecastDeductsWhatTheServersHaveSent`

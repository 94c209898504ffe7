# The forecast read the deadline by the operator's clock

- **Found by** a model that tested the operator's tools and wrote none of the code.
- **Symptom.** On a machine 12 h behind its server, a deadline of 4 h was forecast as 16 h.
- **Cause.** `publish` used the servers' time, and `forecast` did not.
- **Fix.** It asks the servers if any pack is published.
- **Cost.** It waits for a silent server as long as `publish` does.
- **Test.** `TestForecastReadsTheDeadlineByTheServersClock`

# `forecast` planned with assist that was already spent

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With all of `assist_limit` spent, it still completed members with 21.9 copies of assist.
- **Cause.** It took the whole limit. A smaller fault: it advised writing `audience.toml` after it had read that file.
- **Fix.** It deducts each origin's highest reported or stated count. The advice follows only the built-in audience.
- **Test.** `TestForecastDeductsWhatIsStatedAsSpent`, `TestForecastCountsEachOriginsAssistOnce`, `TestForecastCommand`
- **Cost.** None.

# A history required exact counts across a standby's run

- **Found by** the simulated encoder histories 57102016 and 57102023.
- **Symptom.** A viewer counted one segment fewer than the primary's encoder wrote between two segments that it played, and reported two interruptions.
- **Cause.** The check, not the product. A standby with its own encoder had published for a moment between the two, and the primary then resumed under its former encoder run. Counts are exact
  only between interruptions, but the check looked for a change of run in the two played segments alone. The first seed also fails without the [fix for a returning primary](returning-primary-counts-an-outage-twice.md).
- **Fix.** The check looks at every number between the two. It still requires an interruption in the viewer's counts, and either two encoders or a short playlist.
- **Test.** Those seeds on the seeded runtime.

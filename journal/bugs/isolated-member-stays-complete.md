# A member without any server stayed "complete" for good

- **Found by** a model that reviewed the limits of 0.5.0.
- **Symptom.** It reported a replaced version as complete until it restarted. The manual called that a limit which no program could remove.
- **Cause.** A confirmation never expired.
- **Fix.** It expires after 10 minutes without a coordinator or an origin's answer, or after three polls if those take longer. That only bounds the time: until then the member cannot know.
- **Cost.** In a longer outage of all servers a member with every file is "unconfirmed", and `--exit-on-complete` waits.
- **Test.** `TestConfirmationExpiresOnlyWithoutAServer`

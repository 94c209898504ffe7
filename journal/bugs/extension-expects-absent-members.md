# Extending a passed deadline expected the absent members

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** 4 of 8 members had stayed away for two days. After an extension the verdict was "on track", with an estimate of 8.
- **Cause.** An earlier fix made a new deadline move `Header.Published`, which the dashboard took for a new release.
- **Fix.** Only a version that was first published after the previous deadline starts a release once a member has reported.
- **Test.** `TestExtensionOfAPassedDeadlineStartsNoRelease`

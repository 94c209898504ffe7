# A new deadline hid a damaged source file

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** A file in the server's copy was edited, and the deadline was then set from an intact copy. `serve` logged nothing, and `/readyz` passed.
- **Cause.** The monitor trusted files older than `Header.Published`, which [a new deadline moves](extension-expects-absent-members.md).
- **Fix.** It trusts only files older than the first publication of the version.
- **Test.** `TestNewDeadlineHidesNoEditOfTheSource`

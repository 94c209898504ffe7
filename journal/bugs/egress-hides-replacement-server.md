# Egress left out what a replaced server had sent

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** It was 74.2 MB against the kernel's 94.7 MB.
- **Cause and fix.** See [the account](egress-forgets-second-server.md).
- **Test.** `TestEgressOfASilentServerOutlastsARestart`

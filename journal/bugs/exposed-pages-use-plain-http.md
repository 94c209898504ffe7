# Exposed pages use plain HTTP

- **Found by** a model that read the documents of 0.5.0.
- **Symptom.** Whoever can read the network's traffic gets the password and the invitation of [a page on a NAS](../../docs/manual/install.md#the-password), a [screen link](../../docs/manual/screens.md), and the password of the [dashboard](../../docs/manual/dashboard.md). None is exposed by default.
- **Cause.** They have no TLS.
- **Not fixed.** It needs a feature: certificates that browsers accept for a private address. Nothing was tried, and there is no test.

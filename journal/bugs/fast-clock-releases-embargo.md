# One server with a fast clock released an embargo

- **Found by** a model that followed [the servers' leads](../server-leads.md), where it was accepted as a limit.
- **Symptom.** A server's clock was advanced past a release time. Members opened the film at once, and `--hold` said that a key cannot be recalled.
- **Cause.** The first server whose clock reached the time released the key.
- **Fix.** More hosts must have reached the time than not. [The decision](../release-witnesses.md) has the options.
- **Test.** `TestReleaseWaitsForTheOtherServers`, `TestServerWhoseClockPassesTheTimeAloneWithholdsTheKey`
- **Cost.** Of two servers, the slower clock now decides. `pollen release` overrides it.

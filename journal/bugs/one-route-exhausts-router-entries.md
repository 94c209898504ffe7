# One repeated route exhausted a member's router entries

- **Found by** a model that tested the dashboard's fixes and wrote none of the code.
- **Symptom.** None of three honest signals was answered.
- **Cause.** The [quota](signals-exhaust-router-entries.md) counted routes, but an answer to an address that is in use takes a new local port.
- **Fix.** It also counts answers: 32 for a source and 64 for a partner.
- **Test.** `TestOneSenderCannotSpendTheEntriesForAnswers`

# One member's signals spent another's router entries

- **Found by** a model that tested what one modified member can do and wrote none of the code.
- **Symptom.** After 30 s of signals with ever new routes, the target ignored other members for two minutes.
- **Cause.** One source could take all 224 entries for answers.
- **Fix.** In two minutes a member answers 8 routes of one source, and 32 that one partner relays.
- **Cost.** A member whose address changes more often than that waits.
- **Test.** `TestOneSenderCannotSpendTheEntriesForAnswers`

# A replacement under the same name spent its assist again

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** An origin had assisted members, and a machine with its address and without its state replaced it. The origins spent 181% of `assist_limit`.
- **Cause.** An origin ignored [the count](replacement-origin-exceeds-assist-limit.md) that others reported for its own address.
- **Fix.** It stores that count, and continues from it if it is above its own. Sums by egress account were rejected: a new total changes the account, and the same assist would count twice.
- **Limit.** What no other origin has polled is lost with the state, and so is each member's own count. If no other origin answers at its start, the replacement assists until one does.
- **Test.** `TestReplacementUnderTheSameAddressContinuesTheAssistCount`

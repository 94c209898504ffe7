# A new first origin gave a member another tenth

- **Found by** the model that fixed [the same fault after new shares](new-shares-repeat-the-tenth.md), by reading. A tester then showed it with real processes.
- **Symptom.** After the first origin was replaced, or another was moved to the top of the list, a member got over 12% of a pack from assist. `assist_limit` still held.
- **Cause.** Servers passed on each origin's sum of assist, but each member's part was only in that origin's delivery log.
- **Fix.** [The other origins copy those counts](../assist-owner.md#passing-on-the-counts), and one that takes over first gets the final ones.
- **Cost.** Two messages between origins, and one key in the delivery log. Among several origins, assist begins after one exchange with each, or after 10 s if one is silent.
- **Still open.** What a lost origin has given since the last copy can be given again. Waiting for a copy before each grant would end assist whenever only one origin runs.
- **Tests.** `TestOriginTakesOverAssistOnlyWithTheFinalCounts`, `TestOriginThatReplacesALostOneHasItsCounts`, `TestKnownIssueAssistThatNoOtherOriginHasCopiedIsGivenAgain`

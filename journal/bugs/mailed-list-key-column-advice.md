# `invite` gave wrong advice for a mailed list with another key column

- **Found by** a model that tested recovery and wrote none of the code.
- **Symptom.** The manual's `invite festival invitations.csv` refused members who were invited with `--key-column`, and advised changing their addresses or emptying their invitations.
- **Cause.** The refusal did not look at the row's other columns, and the manual omitted the option.
- **Fix.** The refusal names the column that has the member's key.
- **Test.** `TestInviteNamesTheKeyColumnOfAMailedList`

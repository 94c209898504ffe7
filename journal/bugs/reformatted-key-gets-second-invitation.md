# A reformatted membership number got a second invitation

- **Found by** a model that tested with the files that spreadsheets save, and wrote none of the code.
- **Symptom.** A spreadsheet saved `00417` as `417`. `invite --key-column` gave everybody a second invitation, a revoked member too. A footer `Total` also got one.
- **Cause.** A key that matched no label was a new person, unless one of the two was an address and the other was not.

| Option | Verdict |
|---|---|
| Compare keys without their leading zeros | A guess: `007` and `7` can be two people, and their stored labels would merge. It also misses dates and `1.23457E+11`, whose digits are gone |
| Refuse whenever earlier keys are absent and new ones appear | Every list of only the latest sales is like that |
| Recognize a person by the recorded name | Namesakes are common among 120,000, and a list need not have names |
| **Refuse a new key with an earlier one's value, or with a new format while an earlier key is absent** | Chosen. The second rule needs no list of conversions: a date, an exponent and a thousands separator all change the pattern of digits, letters and punctuation |

A footer is a new row that names a total, or a last row whose key has a format that the rows before the last three lack, or which alone has no other cell.
`--new-people` overrides each refusal, once: a confirmed row is a known member afterwards.

Two cases stay invisible, because a valid list looks the same: a footer with a numeric key and other filled cells, and dates as keys whose day and month are exchanged.

**Tests.** `key_column_test.go` has 14 conversions, 6 footers and the series that must still be accepted.

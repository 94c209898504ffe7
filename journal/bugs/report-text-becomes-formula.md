# A member's text became a formula in the export

- **Found by** a model that tested what one modified member can do and wrote none of the code.
- **Symptom.** The hours `x;=HYPERLINK(A1&B1);` gave a formula cell in a reader that splits at semicolons.
- **Cause.** The dashboard exported a report's text unchecked.
- **Fix.** It exports only hours that parse, and a version only of the characters that a version has.
- **Test.** `TestMembersTextNeverReachesTheExportUnchecked`

# The page said "No files are listed here yet" after a correction

- **Found by** a model that tested the member's page and wrote none of the code.
- **Symptom.** It appeared when the open directory was renamed, and for "List only these" after a withdrawal.
- **Cause.** Every empty list without a search had that text.
- **Fix.** Each case has its own.
- **Cost.** None.
- **Test.** `TestPageExplainsAListThatACorrectionHasEmptied`

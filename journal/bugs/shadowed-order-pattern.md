# An order pattern revealed an embargoed title

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** With `order = ["*.mkv", "Moth*"]`, members received the title of the embargoed film.
- **Cause.** The check gave each file only to its first pattern, so the second seemed to select nothing.
- **Fix.** Each pattern is checked by itself. A pack whose files and order are already signed is left out, so such a catalog blocks no revocation or hold.
- **Test.** `TestOrderPatternBehindABroaderOneHidesNames`

# An unknown pack's name gave another pack's rows

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Cause.** A name without a match fell back on the pack that is due next.
- **Fix.** The answer is 404.
- **Test.** `TestUnknownPackIsRefused`

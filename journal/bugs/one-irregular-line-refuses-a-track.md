# One irregular line refused a whole subtitle track

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Status 422 for a time with `,1000` or `,-500`, an arrow in a cue's text, or a colour that ends with `&`.
- **Cause.** Any error of the parser was final, also in styles that nobody shows.
- **Fix.** Those times are read, styles are ignored, and a cue with any other malformed time is left out.
- **Test.** `TestIrregularLineCostsAtMostItsCue`

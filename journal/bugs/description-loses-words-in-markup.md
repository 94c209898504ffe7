# A description lost the words inside `<i>`, and showed the year 12

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** "After the ferry returns.", an empty plot in `<p>`, and the day of `12-03-2024` as the year.
- **Cause.** A string field of `encoding/xml` skips child elements, and any leading number of `premiered` was the year.
- **Fix.** Every field collects all of its text, and a year has four digits.
- **Test.** `TestNFOKeepsTheWordsInMarkupAndReadsAnyDate`

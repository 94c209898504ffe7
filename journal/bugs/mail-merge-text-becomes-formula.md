# A name in a mail merge could become a formula

- **Found by** a model that tested access and stated limits and wrote none of the code.
- **Symptom.** A cell `x;=HYPERLINK(A1&B1);` gives a formula in a spreadsheet that splits at semicolons.
- **Cause.** Only a cell's first character was checked. Quoting does not help, because such a reader meets the quotation mark inside a cell.
- **Fix.** `EscapeCell` also puts an apostrophe before a formula character that follows a separator or a line break. The dashboard's export uses it too.
- **Cost.** Text such as `1234, +44 20` gets an apostrophe in the output.
- **Test.** `TestMailMergeHasNoFormulaUnderAnySeparator`

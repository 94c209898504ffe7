# A member list was misread without an error

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** Two stray quotation marks merged the rows between them, whose members were not invited. Under the header `|Email`, the address became `0|f@example.org`.
- **Cause.** Both are valid CSV with commas.
- **Fix.** A cell that has the separators of whole rows and an address in the key column's position is a bad row. Of separators that give a header equally many names, the one that gives more columns wins.
- **Test.** `TestStrayQuotationMarksHideNoRow`, `TestUnnamedFirstColumnIsNoPartOfTheAddress`

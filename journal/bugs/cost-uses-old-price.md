# The cost card mixed a new total with the old price

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A cost limit of 90 was shown as 45.
- **Cause.** The price was read only at the start.
- **Fix.** It is read again for each new catalog.
- **Test.** `TestPriceFollowsANewCatalog`

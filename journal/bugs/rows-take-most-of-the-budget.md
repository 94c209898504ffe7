# A coordinator's rows took 65% of the budget

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** With ten finished packs, viewers that reported every 19 s made each row repeat ten signed receipts.
- **Cause.** A changed row was sent whole.
- **Fix.** It omits the periods of finished packs unless they have changed, the link or the session is new, or the member has left.
- **Tests.** `TestRowRepeatsNoReceiptThatItsReaderHas`
- **Cost.** A new link still gets every row whole.

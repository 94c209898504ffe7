# After an uneven swap a pair could not trade a pack with larger pieces

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Every session was refused as exhausted, and the status blamed lost records.
- **Cause.** The donor's balance is 2, so the recipient must send a whole piece first. Its credit was two pieces of the former size.
- **Fix.** The extra pieces count as at least one piece of the size being sent, until the recipient has a write-off of its own.
- **Cost.** A modified donor can get one large piece for two small ones, once for each pair. The balance in pieces is then still in the recipient's favour.
- **Test.** `TestPairSwapsLargerPiecesAfterAnUnevenSwap`

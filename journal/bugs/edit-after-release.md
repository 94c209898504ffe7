# An edit after the release cost the whole film without a question

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** Eight bytes changed, and a complete member fetched 21.6 MB.
- **Cause.** The pieces change from ciphertext to plaintext.
- **Fix.** It needs confirmation like any large replacement ([one account](unconfirmed-embargoed-replacement.md)). The member still fetches the film again.
- **Test.** `TestReplacedCiphertextCountsAsLost`

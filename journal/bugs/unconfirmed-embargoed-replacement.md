# A small edit of an encrypted film cost all of it without a question

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** One byte of a film of 20 MB changed. `publish` asked nothing, and each member fetched 21.9 MB.
- **Cause.** The comparison used the former content key, but other contents get another key and so change all of the ciphertext.
- **Fix.** A file counts as replaced whole if either version is encrypted and their public digests differ.
- **Test.** `TestReplacedCiphertextCountsAsLost`

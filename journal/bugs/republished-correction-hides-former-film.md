# A correction that was published again hid the former film

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A new cut was published, undone and published again. Its path was empty for the whole download.
- **Cause.** The former file kept its path only if its successor started empty, and this one had retained pieces.
- **Fix.** It keeps its path unless the successor is whole.
- **Test.** `TestReplacedFileKeepsItsPathBesideRetainedPiecesOfItsSuccessor`
- **Cost.** None.

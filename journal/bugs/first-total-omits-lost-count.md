# A first total omits a count that was lost before it

- **Found by** a model that read the servers' code. A test with a server in one process shows it.
- **Symptom.** Before any total is set, a lone server's `egress` file is damaged or restored from an old backup. The first total then omits the bytes that the file lost. What is sent after its signing stays within it.
- **Cause.** Without a total, a lost count stops nothing: the server starts a new account, and the first total names that one.
- **Why it is open.** No other record has those bytes. The only remedy is to stop the servers until `--new-total`, which starts from zero and so omits them as well. An old backup also looks like a directory that was moved by a copy, which must go on sending (`TestFirstTotalIncludesTheCountOfACopiedState`). No fix was built.
- **Expected failure.** `TestKnownIssueFirstTotalOmitsALostCount`

**Fixed since:** [a total counts from its signing](../total-from-its-signing.md). The test is now `TestFirstTotalCountsFromItsSigningWhateverWasLost`.

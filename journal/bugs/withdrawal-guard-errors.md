# The guard of a withdrawn film ended too early or never

- **Found by** a model that tested [that guard](new-cut-after-withdrawal-is-clear.md) and wrote none of the code.
- **Cost.** After a scheduled release, the guard lasts until a server says that the key is out. Another film can pass for an earlier successor, as it could for a later one.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A new cut was public after a takedown and another premiere | Any added file counted as the confirmation | Only a clear one does | `TestAnotherPremiereIsNoConfirmationOfACancelledOne` |
| A new cut was public while the server was down over the release time | An overdue embargo was exempt | Only a released one is | `TestOverdueEmbargoGuardsAWithdrawnFilm` |
| Public films were refused for good if the second cut came before the first left | A successor had to follow the withdrawal | It must only follow the former cut | `TestSuccessorMayPrecedeTheWithdrawal` |
| A withdrawn 2 kB document made each film its new cut | It was the largest file of its embargo | It must be large for its pack or have a film's extension | `TestWithdrawnDocumentBlocksNoFilm` |

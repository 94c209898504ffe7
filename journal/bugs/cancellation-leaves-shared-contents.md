# Cancelling a takedown did not restore a shared film

- **Found by** a model that tested the operator's commands and wrote none of the code, whose details were lost; this case was rebuilt from the code.
- **Symptom.** Two paths had one film, and were taken down in turn. After the first takedown was cancelled, its film stayed deleted.
- **Cause.** The last takedown of shared contents signs their digest, and a cancellation replanned only scheduled takedowns.
- **Fix.** A cancellation also takes its files out of the applied takedowns that had them only for that reason.
- **Test.** `TestCancellationRestoresContentsThatALaterTakedownShares`

# Without a coordinator, a revoked member is not told (open)

- **Found by** a model that tested the core and wrote none of the code.
- **Symptom.** The member is excluded, but keeps dialling and shows "no server answers".
- **Cause.** Only a coordinator sends the catalog to a revoked member that connects. An origin or a partner closes the connection. No fix was tried.
- **Expected failure.** `TestKnownIssueOriginDoesNotNotifyARevokedMember`, on real processes

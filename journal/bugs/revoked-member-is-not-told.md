# Without a coordinator, a revoked member was not told

- **Found by** a model that tested the core and wrote none of the code.
- **Symptom.** The member was excluded, but kept dialling and showed "no server answers".
- **Cause.** Only a coordinator sent the catalog to a revoked member that connected. An origin closed the connection.
- **Fix.** An origin answers that member's exchange of catalogs with the one that revokes it. It sends no status, which would confirm the version, and nothing to any other request.
- **Cost.** One catalog for each revoked member, under the limit on copies that coordinators have.
- **Test.** `TestOriginNotifiesARevokedMember`, on real processes

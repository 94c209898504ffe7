# Previewing an invitation changed its member's row

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** "Not joined" became "offline", and a stopped member's version "unknown".
- **Cause.** The page registered as the member to fetch the catalog.
- **Fix.** Its report says that it is a preview. The coordinator sends the catalog, and keeps no session.
- **Tests.** `TestPreviewGetsTheCatalogAndLeavesNoRow`
- **Cost.** None.

# A running server did not serve a pack that was copied to it

- **Found by** a model that tested the servers and wrote none of the code.
- **Symptom.** A named pack with its `source_directory` was copied to a running server. `/readyz` failed and members waited until a restart.
- **Cause.** `pollen.toml` was read only at the start.
- **Fix.** It is read again whenever a pack's source is looked up, as for [a source that has moved](moved-source-directory.md).
- **Test.** `TestOpenDirectoryFollowsAChangedSourceDirectory`. `TestOriginFollowsAMovedSourceDirectory` covers the origin's part.

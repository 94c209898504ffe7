# An edit was lost in a move to another drive

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** The member wrote to a film while it was copied. The copy had the former bytes, and the source was deleted.
- **Cause.** The source was deleted without comparing its metadata with that from before the copy, and the copy had the size from the plan.
- **Fix.** A copy whose source has changed is discarded, and the move is repeated. After a later change the source stays as the member's own file ([checked files](../checked-files.md)).
- **Test.** `TestEditAtAnyDiskCallIsKept`, the cases `move`.
- **Cost.** A file that is written during its copy is copied again.

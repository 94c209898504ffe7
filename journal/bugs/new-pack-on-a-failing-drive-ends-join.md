# A new pack on a read-only drive ended `pollen join`

- **Found by** a model that tested members and wrote none of the code, with a FUSE mount that fails calls with `EROFS` or `ESTALE`.
- **Symptom.** A complete member exited when a second pack or a correction arrived, and stayed stopped after the drive worked again.
- **Cause.** A pack without readable progress counted as a first start in a badly chosen directory. That is true of every new pack, and of any while the fault hides its record.
- **Fix.** The directories count as usable once any store has opened in this run, or any pack has progress. Every fault of a file then pauses.
- **Test.** `TestAnyFaultPausesANewPackOnceAStoreHasOpened`
- **Cost.** None.

# A second pack hid the first one's stall

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** A member whose correction was blocked by a locked file was "verifying" and "on track".
- **Cause.** A report had only the current pack's cause.
- **Fix.** It has each pack's storage fault.
- **Tests.** `TestEachPackKeepsItsOwnCause`, `TestReportNamesTheStorageFaultOfEachPack`

# A member's own file in the way was "storage unavailable"

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Cause.** The report had no such cause.
- **Fix.** It has the cause "own file in the way".
- **Test.** `TestReportNamesTheStorageFaultOfEachPack`

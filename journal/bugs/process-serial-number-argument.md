# The macOS application exited if it got `-psn_`

A model that compared 0.5.0 with public documentation, and wrote none of the code, found it. The first start of a quarantined application can get that argument. No Mac has shown it.

**Cause:** the bundle expected no argument.

**Fix:** it ignores that one.

**Test:** `TestBundleThatGetsAProcessSerialNumberIsOpened`.

**Cost:** None.

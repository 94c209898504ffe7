# A link starts a program whose page nobody can open

A model that wrote none of the link's code found it under Wine, in 1 of 26 starts by a link. The member ran, but `pollen open` and every later start waited in vain for its page.

**Cause.** A start records its page's address and new token in the profile's `url`, by a rename. `pollen open` reads that file every 100 ms meanwhile, and Windows replaces no file that is open.
The failure was only logged, and a detached process has no log. That explains the stale file that was seen; a test that keeps the file open gives the same.

**Fix.** The write is repeated every second until it succeeds, which also covers a disk that was full at the start. `TestPageURLIsRecordedOnceItCanBeWritten` failed before it.

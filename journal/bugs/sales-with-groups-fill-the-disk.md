# Sales with groups made the log grow with the square of their number

A model that tested 0.5.0 and wrote none of the code found it. With three groups a sale added 34 kB after 60,000 sales, which makes 4.1 GB for 120,000.

**Cause:** each entry stored the whole amendment, which has every change since the operator's catalog.

**Fix:** an amendment of over 1 KiB is stored as the byte delta that members already get, and whole only in a summary. Storing only its signature was rejected: every reader would have to rebuild the same bytes for ever, and a difference would silently drop the amendment.
The delta alone would have moved the growth into the servers' copies. Each summary would be over twice as large as the next 64 small entries, so none would replace another. Their comparison now leaves the amendment out.

**Test:** `TestSaleWithGroupsDoesNotRepeatEarlierSales`, `TestSummariesWithALargeOverheadStillReplaceEachOther`.

**Cost:** One new field in an entry. A server of 0.5.0 [ignores it](former-server-ignores-amendment-delta.md).

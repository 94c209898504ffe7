# A lost summary stops the shop until `recover`

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. The storage lost its last entries, among them a summary and an entry that it replaces. The shop answered 503 until `recover`, which restored everything. The design page had promised that the shop writes lost entries back.

No copy keeps a replaced entry, so writing the summary back leaves free indexes before it. A writer that has just read the shorter log could create one of them, and confirm an entry that no reader finds. Only a snapshot at the next index excludes that, and it needs the operator's key. So the behaviour stays, and the page now says so (`TestLimitLostSummaryNeedsARecovery`).

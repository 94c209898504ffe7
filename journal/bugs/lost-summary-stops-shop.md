# A lost summary stops the shop until `recover`

A model that tested the fixes of 0.5.0's bugs and wrote none of the code found it. 0.5.0 has it too. The storage lost its last entries, among them a summary and an entry that it replaces. The shop answered 503 until `recover`, which restored everything. The design page had promised that the shop writes lost entries back.

No copy keeps a replaced entry, so writing the summary back leaves free indexes before it. A writer that has just read the shorter log could create one of them, and confirm an entry that no reader finds. Only a snapshot at the next index excludes that, and it needs the operator's key. So the behaviour stays, and the page now says so (`TestKnownIssueLostSummaryNeedsARecovery`).

That is no proof, so it is a known issue and not a limit. A copy could keep the entries that its last summaries replace, and write those back in order. It would change what servers store and exchange, to spare one `recover` after a loss in the storage, and was not tried.

# A queued pack confirms a takedown beside the film's earlier cut

A model that tested the last fixes and wrote none of the code found it on the real programs. A correction without a patch replaced a film of a queued pack, and the new cut was taken down. The member confirmed while the earlier cut was playable.

**Cause.** A pack without its new file table confirmed if earlier tables identified all of its data. But a takedown also deletes the files of every earlier withdrawal, which only the new table shows.

**Fix.** That rule is undone.

**Cost.** Such a pack again confirms nothing [until it has its table](takedown-waits-for-queued-table.md).

**Test.** `TestCorrectedPackWithholdsTheConfirmationBesideAnEarlierCut`.

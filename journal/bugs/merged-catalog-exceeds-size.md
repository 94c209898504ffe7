# A merge that exceeded the size of a catalog stopped all signing

A model that tested the operator's tools and wrote none of the code found it. A takedown of 2,000 files was missed and repeated. `recover` failed at 74,140 bytes, and every other command asked for `recover`.

`recover` now cancels the missed duplicate and, if that is not enough, empties the largest groups, which gives nobody more. It names both. Test: `TestRecoveryOfCatalogsThatExceedTheSizeTogether`.

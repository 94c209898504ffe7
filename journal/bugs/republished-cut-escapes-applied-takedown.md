# A republished cut escaped an applied takedown

A model that tested recovery and wrote none of the code found it. A missed cut was published again as a new version after a scheduled takedown's time. It counted as a later film, and members that kept it counted as confirmed.

**Cause.** The time of a version that replaces a lost one does not say when its files were first published.

**Fix and cost.** The takedown stays unconfirmed, [like an immediate one](immediate-takedown-omits-missed-cut.md).

**Test.** `TestAppliedTakedownIsUnconfirmedIfACutReplacesALostVersion`.

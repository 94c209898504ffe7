# A corrected index was ignored

A model that tested the servers and wrote none of the code found it. A second machine was once started without `--index`, and kept the first origin's share: 158% of the budget.

The recorded address, which a fix had added, always beat the flag. The record now has the index too, and applies only while that is unchanged. Test: `TestCorrectedIndexReplacesTheRecordedAddress`.

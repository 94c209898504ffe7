# A missed catalog gave a removed juror the jury's pack

A model that tested the operator's tools and wrote none of the code found it. The juror was invited after the backup, so the removal after the recovery changed nothing and left no record.

The merge allowed for such a command only for members that the last signed catalog counted. It now drops every missed addition to a group that exists, and `recover` names the group. Test: `TestMissedAdditionToAGroupDoesNotUndoARemoval`.

# Remove deleted an edit that had restored the modification time

A model that tested a member's files and wrote none of the code found it. This happened on exFAT and applies to Windows, which have no change time. A correction retained such an edit, and so deleted it later.

Where the change time shows nothing, a file is now hashed before a removal or a correction takes its name. Cost: that read.

The state still stays `complete` until the file is next read, as it does after decay of the medium. Only reading can find either, and a scan every 2 s cannot read 48 GB. Test: `TestEditThatRestoresTheTimestampsIsNeverDeleted`.

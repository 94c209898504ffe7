# A copy of an earlier release's directory counts as downloaded

A model that tested a member's files and wrote none of the code found it. A withdrawal deleted a film from a friend's directory, because the copied empty marker was trusted. The marker's change time must now equal its modification time, which excludes `cp -a`, and the file's must be later, which excludes `cp -r`. On a volume without such change times, the files count as the member's own. A file from `cp -r` whose attributes were changed afterwards could still count as downloaded, so [uncertain imports](copied-download-escapes-takedown.md) have replaced these tests.

See [the shared cause](file-provenance.md). Test: `TestCopiedDirectoryOfAnEarlierReleaseIsImported`.

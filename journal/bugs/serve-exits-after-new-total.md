# A server exited after a new total

A model that tested recovery and wrote none of the code found it. `serve` exited after `apply --new-total`, because the restored directory lacked the record of a named pack.

The cause, fix and test are those of [the resumed server](serve-exits-when-total-resumes.md).

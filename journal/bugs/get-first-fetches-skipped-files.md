# Get first on a skipped directory fetched its skipped films

A model that tested a member's files and wrote none of the code found it. The member had skipped the directory and then chosen one film in it. It got 36 MB instead of 20 MB.

The new rule replaced the directory's own. It now applies only to the selected entries below a skipped directory, if there are any. Test: `TestGetFirstOnASkippedDirectoryMovesOnlyItsSelectedFiles`.

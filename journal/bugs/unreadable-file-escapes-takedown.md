# An unreadable film escaped a takedown as an edit

A model that tested takedowns and wrote none of the code found it. The correction that withdrew it renamed it to `Film (edited).mkv`, and the member confirmed.

A file that could not be hashed passed for edited. It is now a locked occupant until it can be read. Test: `TestUnreadableFileDoesNotEscapeATakedownAsAnEdit`.

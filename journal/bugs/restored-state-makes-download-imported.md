# A downloaded film counts as imported after a restored state

A model that tested a member's files and wrote none of the code found it. Loading the older version dropped its entry, which now stays.

See [the shared cause](file-provenance.md). Test: `TestDownloadedFileStaysListedWhileAnOlderVersionIsLoaded`.

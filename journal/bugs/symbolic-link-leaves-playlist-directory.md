# A symbolic link led out of the playlist's directory

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** Viewers got a text file from outside the directory.
- **Cause.** Only the path's text was checked.
- **Fix.** Links are resolved first.
- **Cost.** Segments that are links to another directory are refused.
- **Test.** `TestSymbolicLinkMustStayInThePlaylistsDirectory`

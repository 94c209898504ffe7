# A purge trimmed the partial files of another download

A model that tested the fixes of a member's files and wrote none of them found it. The download whose directory was refused as in use still applied its takedowns there. A purge now needs the marker. Test: `TestPurgeSparesThePartialFilesOfAnotherDownload`.

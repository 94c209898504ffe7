# Change invitation told a complete member to free space

A model that tested the clients and wrote none of the code found it. A complete member with less free space than the pack's size pasted another invitation of its organizer, and the page told it to free space or skip files. Starting worked and kept everything.

The page compared the free space with the whole pack, also for a download that exists.

The preview now states whether the invitation continues a download in the suggested directory, and the page makes no comparison for that directory. Subtracting the files' held bytes was rejected, because the pack's size includes padding and skipped files. The store measures what is really needed.

Cost: a real shortage of a continued download is named after the start instead of before it.

Test: `TestPageAsksForThePacksSpaceOnlyForANewDownload`.

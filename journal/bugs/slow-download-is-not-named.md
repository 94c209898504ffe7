# A slow download was never named

A model that tested the pages in Chromium and wrote none of the code found it. With 2 Mbit/s down and 50 up, a stream of 3 Mbit/s played nothing. The page said only "Interrupted", and the upload test said that the connection was enough.

If pieces arrive without a pause for the whole life of a chunk, below the stream's rate, and nothing plays, the viewer now states both rates. It cannot tell a slow link from too few partners, so it names both. On a link shaped to 2 Mbit/s it said 1.7 from the second miss on. The upload test says that it did not test the download, which would spend the origin's budget. It costs nothing.

Test: `TestSlowDownloadIsNamedButNotAnOutage`.

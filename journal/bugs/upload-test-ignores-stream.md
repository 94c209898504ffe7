# The upload test was wrong during a broadcast

A model that tested the pages in Chromium and wrote none of the code found it. The test counted only its own bytes. On an uplink shaped to 5 Mbit/s it said 2.1-2.9 while the member watched. Under a limit of 100 kbit/s the acknowledgements for the stream left it no room, and it blamed the server.

It now adds what the other connections sent meanwhile, and said 4.5-4.8 on that link. If it times out, it states the known capacity or limit. Its filler also had the priority of control messages, above the stream, and now has that of the pack.

Cost: without room, the answer still takes 45 s.

Tests: `TestUplinkTestIncludesWhatTheStreamUploads`, `TestUplinkTestThatTimesOutStatesTheLimit`.

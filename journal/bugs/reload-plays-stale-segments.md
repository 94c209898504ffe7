# A reload played segments long past their deadline

A model that tested the pages in Chromium and wrote none of the code found it. A reload after the stream had stalled or ended played 8-24 s again, up to 47 s late.

The cause, the fix and its cost are those of [the replay after a broadcaster's restart](page-replays-after-broadcaster-restart.md). Test: `TestReloadedPageShowsNoSegmentWhoseTimeIsOver`.

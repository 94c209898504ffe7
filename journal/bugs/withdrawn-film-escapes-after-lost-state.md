# A takedown is confirmed beside a film that left the pack while the state was lost

A model that tested a member's files and wrote none of the code found it. No stored table had the withdrawn or replaced film, and its entry was dropped. A takedown now deletes such listed files, and one that blocks its successor gets an edited name.

See [the shared cause](file-provenance.md). Test: `TestTakedownDeletesAFilmThatLeftThePackWhileTheStateWasLost`.

# A takedown discarded the retained files that a correction needed

A model that tested the fixes of a member's files and wrote none of them found it. A film with 10 changed bytes fell from 30 MB held to 0.25 MB when another was taken down during a pause, and an undone withdrawal was fetched again.

The [deletion of unnamed retained files](takedown-skips-film-withdrawn-before-upgrade.md) ran before the newest version had imported from them. It now waits until the published version is loaded and has nothing left to import. Cost: a paused member with such files confirms only after that. Test: `TestTakedownSparesTheRetainedFilesThatACorrectionHasYetToImport`.

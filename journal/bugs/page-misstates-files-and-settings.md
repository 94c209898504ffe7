# The member's page misstated files, packs and settings

A model that wrote none of the code used the page in Chromium. Each fix has a test there, in `page_library_linux_test.go`.

| The page said | Cause | Now |
|---|---|---|
| 99%, without Open, for the intact neighbours of a deleted film | "Ready" meant that every piece is held, and a shared piece goes with either file | A file that lacks only shared pieces is ready while its size, its time and the checksum of its edges are as when it was verified |
| "No file has that name", for a film of a queued pack | The pack's file table arrives only with its turn | "Listed so far", and a hint whenever the catalog counts more files than the list has. That covers embargoes too |
| A "Time left" for one of two packs | It was the time for what is due by the critical deadline | The time for all packs, with that part below it |
| A taken-down film is "skipped" | One sum for both | Two sums |
| "Withdrew 1 file", but never which | Only the count was stored | The list of changes and the search name it |

**Neighbours.** Trusting every file that had once been finished would be simpler, but silent damage in a shared piece would then leave the damaged file "ready". Hashing the neighbour against its digest
reads gigabytes. The stamps that a restart relies on already have a checksum of exactly the bytes in question.

**Queued packs.** Fetching each table at once would make the search complete. But nobody trades a queued pack, so 120,000 members would each take it from the origin.

**Settings.** `6-11` was saved as the morning, and `6-11pm` and `5 Mbit/s` were refused. Hours with two readings now get a question that names both, and a final `am` or `pm` selects the shorter range.
`6am-11` stays a question: unlike `6-11pm`, it has no customary reading. The limit takes bits and bytes, and asks about `mb/s`.

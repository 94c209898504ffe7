# The library

## Problem

The page listed file names. A member could not tell a film from its subtitles, and saw nothing of a queued pack.

## Which names

The names are those of Jellyfin's pages on movies and external files, and of Kodi's on NFO files. Kodi asks its user whether each film
has its own directory. A pack has no such setting.

| Option | Result |
|---|---|
| A directory with one video names the film | `Shorts/Low Tide.mp4` is called "Shorts" |
| The file always names it | `Low Tide/film.mp4` is called "film" |
| The directory names it only if something declares that: a year, the same name, `poster.jpg`, `movie.nfo`, or a generic file name | Chosen |

Jellyfin's directories of extras include `shorts` and `other`, which a festival uses for films. They count only below such a declared directory.
Most words of three letters are the code of some language ("web", "sdh"), so only languages that also have a code of two letters count.

## Subtitles and descriptions

`go-astisub` converts SRT, WebVTT and SSA. Of 15 ways of saving one SRT file, one lost text: it drops everything after an empty line inside a cue,
so those lines are removed first. Legacy encodings need no detector, because the name declares the language, and `htmlindex.LanguageDefault` maps it to a code page.
`charset.DetermineEncoding` was not used: it examines only 1,024 bytes, and takes UTF-8 with an ASCII beginning for Windows-1252.

Testers later showed that the library loses words in six more ways, so [a converter of lines replaced it](bugs/subtitle-conversion-changes-words.md). That map is [wrong for seven languages](bugs/subtitles-in-the-wrong-code-page.md) too.

## Artwork first

Twelve real members at 20 Mbit/s, an origin at 3 MB/s, 30 films of 117 MB in all with posters of 20 kB, on two cores. Three alternating runs each.

| Order | 90% of the posters, last member | Complete, last member |
|---|---|---|
| Unranked | 49.9, 49.5, 49.0 s | 49.9, 49.5, 49.5 s |
| A rank before the published order, on members and in the first copy | 1.6, 1.6, 1.5 s | 51.1, 49.9, 50.4 s |

Unranked posters came last, not at random times, because a member's order favours large files. Polling had a step of 0.5 s, and the origin bounded this job,
so the cost of about 1% is near the noise. It was not measured on a long job.

Not built: fetching a poster when the page shows it. Each would take one of the 64 readers and the urgent window from a playing film. Nor do posters have a
member's own (negative) rank: that bypasses the rule that keeps a late member something to give.

## Queued packs

A queued pack has no file table. The table is 1/8192 of its pack, so sending it to 120,000 members is 14.6 copies. It is therefore fetched only when the member opens the library.

Twelve real members, a table of 12 pieces, an origin at 1 MB/s. One run each.

| Mechanism | Three members, one after another | All twelve at once |
|---|---|---|
| The turn of 15 s that a takedown gives a pack | One listed after 0.9 s, **two not in 35 s**. The origin sent 580 pieces | 0.7 to 8.6 s, about 230 pieces |
| A turn with a demand for only the table | 0.9 s each, 36 pieces | 5.3 to 8.1 s, 48 pieces, and 96 by swaps |

The first passed every test, because those had one member. A queued pack is still in its first copy, during which the origin ignores rescue and pushes unassigned pieces.
The first member got the table and paused with it. The others got films that they would not trade for a day, out of the current pack's budget.

`NeedsOnlyTable` takes a member out of the first copy, and leaves its pieces in it. The grants use the limiter for rescue beyond a share: the whole budget for one member, and 1/32 of it
for 32 or more. A crowd then shares the table by swaps. By arithmetic, one piece of 256 KiB each for 120,000 members takes 14 hours at that rate, so in a large audience a list can come late. A failed turn is repeated after
2 minutes, then 4, and never interrupts a playing film. A member that has the table is not empty, so it later gets its first piece by seeding or rescue.

## The cost of a listing

One real member, four files for each film, a request every 2 s.

| Snapshot | 6,000 files | 60,000 files |
|---|---|---|
| Rebuilt after 0.5 s | 26 ms | 364 ms for each request, so 18% of the member's one core |
| The same with lazy search text and a presized index (in a benchmark) | 8.8 to 8.4 ms | 178 to 152 ms |
| Rebuilt when a selection changes, and otherwise after 20 times its cost | 35 ms on a busier machine, 2% | 2 ms, at worst 363 ms; 5.7% |

The rest of a rebuild is the store's file list and the sort keys, and no part dominates. A selection changes with every takedown, key and preference, so only progress is ever stale. A seek never waits for a rebuild.
Reading 15,000 `.nfo` files takes 26 s, because each verifies a whole piece and a snapshot spends at most 0.3 s on them. Their films have the titles of their names meanwhile.

## The player

- Positions are in the browser's storage, under a hash of the path. Storing them in the member would let a read-only device write.
- Closing the response does not stop a film, since Chromium may have buffered all of it. The page asks for the readiness every second, and empties the element at a final status.
- Play first started the video whenever the wait was unknown. That is always so before the index arrives, so a slow member never saw its wait. It now waits for the index.
- A video element reports the same error for a stopped member and for an unsupported format. The page reloads once after the member answers, and only then blames the format.

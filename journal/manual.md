# A manual by task, under 18,000 words

## Problem

The manual had 18,000 words at 0.4.0, and 26,300 once playing, screens, editions, buckets and the shop had their pages (`wc -w`). Most pages
put a corner case beside the first command: `publishing.md` had two paragraphs about wrong clocks before it said how to correct a film. The README's
known issues stood before its links, and the journal's 613 pages about bugs hid its 126 about decisions.

## Options

| Option | Words | Verdict |
|---|---|---|
| Delete what the design pages already say | About the same | The first guess was that much stood twice. A comparison with `change-log.md`, `verdict.md` and `origin.md` found almost nothing: those have the mechanism, and the manual had the resulting rules |
| Shorten each sentence | Not tried | The sentences were already too terse for a newcomer. The fault was their order, and terms without a definition |
| Delete the corner cases | Under 18,000 | They are true, tested, and what an operator needs on a bad day |
| Keep each task's ordinary case and its dangers, and move the rules to a design page that it links to | 16,500, with a glossary and an index, before the pages on updates and installing | Chosen |

So the manual is shorter by 10,000 words, but `docs/` as a whole is not: about 9,000 of them moved, mostly unchanged, to thirteen new design pages.
What was deleted repeated `--help` (the synopsis of each command) or another page (the runbook's calendar of a week).

Takedowns and troubleshooting became pages of their own, since people look for them by name and in a hurry.

## Links

Moving sections broke fourteen links to headings, of which two had been broken before. `TestLinksOfTheDocumentsResolve` now checks every link and heading in the README,
the changelog and `docs/`. It leaves out the journal's pages, which describe earlier commits.

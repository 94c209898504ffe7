# Acting on what the operator meant

## Problem

Model-run trials of the commands found five ways in which one succeeded on the wrong people or files: a sorted list lost the rows
above its header, `revoke 000577` took a festival's own number for Pollen's, a second key column invited everybody again,
`*[draft].mkv` was a character class, and `recover` forgot a setting. Options were compared by reasoning unless a figure is given.

## A bare number

| Option | Verdict |
|---|---|
| Refuse leading zeros only | Fixes the report, not `577`. Spreadsheets strip the zeros |
| Store every numeric column at `invite`, and refuse a number found there | Precise, but needs a new roster format, knows nothing of older rosters, and misses numbers that were never in the list |
| Chosen: require `#` once any member has a label | Breaks scripts that pass bare numbers after a list was invited. They fail with the remedy, instead of possibly revoking a stranger |

## Another key column

Storing the column's name would refuse a renamed header and accept two different columns of one name. The check uses the data instead: a
new row that has, in any cell, the key of a member with no row of its own. A list of only new members whose "age" column matches old card
numbers is refused wrongly, so there is a flag.

## Brackets

Refusing every bracket would break `[0-9]`, which the manual shows. Reading both ways and choosing whichever matches is wrong when a version has
no draft: the class would then exclude `Night.mkv`. So brackets are literal unless they hold only ranges. That alone would publish what
`Reel[12].mov` used to exclude, so a pattern that matches only as a class needs confirmation.

## Memory of a list

Real process under a 1 GiB data limit, one run each on a busy machine.

| Change | `revoke`, 2.0 million unknown rows | `invite`, 1.2 million rows of six columns |
|---|---|---|
| Limits checked before parsing; line endings rewritten in place (no data limit) | 891 MB | 1,230 MB |
| A soft memory limit of 700 MB | Crashed | Crashed |
| Invitations written in batches, errors formatted on demand, rows preallocated, 500 MB | 515 MB | 518 MB |

The soft limit was a wrong guess: the live data did not fit. Counting only non-empty lines was another, since 250 million empty ones then took 3 GB.

## Recognizing a copy

The checkpoint stores its own inode number and birth time. FAT, exFAT and FUSE renumber at each mount, so only the birth time counts there, and FUSE has
none. An overlay keeps the number but not the birth time. The number alone is unsafe, because ext4 reuses numbers after `rm -r`. The file handle also has
the inode's generation, and an overlay's handle ends with that of the lower file. The first version recorded the handle only on an overlay, and failed
the real case: a container image is built outside one.

## Revocations

24,000 revocations as a CBOR array filled the catalog. A bitmap would need one part for each range that a recovery opens. Differences under DEFLATE need no
cases: 15 kB for 100,000 of 120,000 members, and 40 kB for a random half of 250,000.

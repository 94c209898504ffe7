# What a correction costs

## Problem

One changed subtitle made each complete member hash its whole pack, fetch the whole table and a piece, and load the table of every retained version.

## Reads

Real processes on a shared, loaded 32-core machine; 1.05 GB in 6,000 files; three runs each.

| Change | A member reads |
|---|---|
| Before | 1,127-1,136 MB |
| A file that this process has hashed, with unchanged metadata, is not hashed again | 67-75 MB |
| Its edge checksum and the tables are reused too, with the patch | 1.2 MB |

**A wrong guess:** that skipping the hashing was enough. Each finished file's first and last piece were read again for its checksum.

## Transfer

| Option | Verdict |
|---|---|
| A hash tree for each file | A new pack format and new proofs. Not built |
| Trade only the changed pieces of the table | One longer path shifts the whole table, and one piece is already 256 KiB |
| A difference in the catalog | Every catalog change would resend it, and it would show a group's file names to everybody |
| **An unsigned patch from the origin, checked against the signed root** | Chosen. It also carries small files, so no piece is fetched |

With 188,842 pieces of 1 KiB, 600 files, two members on tmpfs and 17 corrections of one incompressible file each (one run of each build):

| | Before | Now |
|---|---|---|
| Loopback bytes for each member and correction | the table alone is 6 MB | 10-89 kB, median 19 kB |
| Reads at the first and the last correction | 237 and 331 MB | 2.8 and 0.4 MB |
| Peak memory after them | 40 and 194 MB | 43 and 45 MB |

Keeping only the useful retired tables, by itself, held the peak at 54 MB but still read 188 MB at the last correction. Files that the patch supplies now need no retired table.

The price is at `publish`: the digests raise its CPU time for 1.05 GB from 1.7-1.9 s to 3.3-3.4 s.

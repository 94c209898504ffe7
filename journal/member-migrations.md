# Converting a member's old files once

## The problem

Eight old formats were read by branches in normal paths: the header, the record, `archive-N`, the rules, the ledger file, the swap record, the viewer's counts
and the completions. Each reader had to stay right for every old version, and some old files were never rewritten. A ledger of version 5 could still hold a swap record of version 1.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How is old input recognized? | One version number for the state directory; each file's own format | The file's own. A restored backup or a returning `ledger-N` is older than any number beside it |
| When is an output directory converted? | At the start; whenever its marker is about to be rewritten | The latter. Its drive can appear at any time, and a rewrite before the conversion would make every download the member's own file |
| Where do swap records change? | In the file, with the ledger's format; through the open ledger | The open ledger. Replacing a file of version 5 changes its ID, so the ledger would take itself for a restored copy |
| A record without checksums | Trust it; hash during the conversion; write invalid blocks | Invalid blocks. The ordinary repair then hashes, and the conversion needs no output directory |
| `pollen files` and `verify` on an old directory | Keep the old readers; refuse; convert | Convert, and lock only if there is something to convert, so that a command cannot make a starting member fail |
| An unreadable file | Fail the start; skip it | Skip it. The first draft failed, which would have let one bad sector in a current header keep a member offline |

Signed data cannot be converted, so old file tables, catalogs and live announcements keep their readers. The notice for wire version 1 stays too: it tells 0.1.0 to upgrade, and does not keep it running.

## The cost

A ledger of 0.3.0 or earlier used to open on a full disk. Its conversion needs 128 KiB, takes them from the reserve, and otherwise waits for space.

## Tests

`disktest.CrashAtEveryWrite` interrupts each conversion at every write by a kill and by two kinds of power loss, also on directories that the four releases wrote.
It found no loss. A crash during the last cleanup of a former output directory leaves its marker and lists there, as it did before.

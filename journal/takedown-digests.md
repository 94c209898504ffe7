# A takedown's digests are fixed when it is signed

## The problem

Members delete by digest, and the operator names paths. After a recovery, every later command planned each takedown again from whatever records it had, and guessed what a lost version had done: whether a file was
renamed or copied, whether a cut preceded the takedown, whether a withdrawn file had a successor. That took nine fields of the file histories, three passes over applied takedowns, a list of earlier takedowns in each rebuilt record,
and the paths sealed into the catalog. It still gave two answers for one history: a missed copy came back if the operator published its original too, and stayed deleted otherwise.

## Options

| Option | Result |
|---|---|
| One more guess for the missed copy | "Copied, then the original withdrawn" and "renamed" leave the same records |
| Never change any takedown | The simplest, but a corrected film would outlive its pack's expiry, which the manual promises to cover |
| A declaration for each file at a scheduled takedown's paths | Needs no clock, but adds a flag to every correction of an expiring pack, to guard against a clock that is wrong on the operator's machine and on every server |
| **An applied takedown never changes. A pending one is amended only by a `publish` or `takedown`, in that command's entry** | Chosen |

The change log makes the guesses unnecessary in the common case: a restored directory takes the missed versions' records from any server's copy. What remains is a catalog that only members kept, or a fork.
There the takedown gets `MayLackFiles`, which is never cleared by inference. The dashboard then confirms nobody, and one remedy serves every case: repeat it, and cancel the former.

The cost is that remedy in cases that a guess used to get right, such as a missed version that had changed nothing at the paths.

## What went wrong on the way

- The first version treated a file as taken down if any ancestor with its contents had been at a named path. After two files exchanged their contents, it deleted both. Only the ancestor in the last version that the takedown covers counts.
- A pending takedown followed a move across a lost version, and added a film that had left the directory before the takedown was signed. With `MayLackFiles` it now follows only contents that it already has.

## Tests

`TestTakedownHistories` renames, replaces, copies and withdraws files under a scheduled takedown, and compares its digests with the files' true identities after each step. Two thirds of the histories restore a backup, half of those without a copy of the log. 300 histories passed; CI runs 24.

`TestTakedownThatMissedAVersionSaysSoAndItsRepetitionIsExact` has the scenarios of the former `takedown_recovery_test.go` and `takedown_missed_copy_test.go`, which asserted the result of each guess. With `TestListNamesAMissedCopyThatATakedownDeletes`,
it replaces `TestKnownIssueMissedCopyWithoutItsOriginalCountsAsRenamed`.
`takedown_cancellation_test.go` went with the fields that dated a cancellation, which the dashboard no longer reads.

## Other fragments in the catalog

The catalog also carried the digests of each embargo, the exclude patterns and the paths of scheduled takedowns, for a directory that had lost its files. The log has all three. Where no copy of it survives, [declarations](embargo-declarations.md) keep a film or an excluded file
from becoming public unasked. The cost is that such a directory no longer recognizes a renamed film, so `--outside-embargo "*"` declares nothing in its pack. The log also records each release that a command knows of.

# Splitting the member's store

## The problem

`peer/store` was one package of 90 files and 14,700 lines. Any function could reach any of about 25 stored files, so no invariant had an owner.
Fifty conditions had three or more boolean operators. Its code had four receiver types, each embedding the one before: a pair of directories,
a version, a version with its table, and the open pack. The first had become the home of everything, from copying a file to converting old lists.

## Options

A program read the type-checked package and a proposed assignment of its declarations. It printed each reference that pointed upwards, and each
name that would have to be exported. So a proposal cost seconds, and the same program then made the move.

| Option | Result |
|---|---|
| Three packages: pieces, output, selection | Not built. All three need the directories, versions and tables, and output and selection both need the written list. Those would have been a fourth package without a concept |
| One package for each receiver type | Not built. It has no cycles, but moves, takedowns and the written list would share the lowest package |
| Interfaces between the parts, with the old names re-exported | Not built. Each would have one implementation, and callers would still see one package |
| **One package for each stored format or operation, as functions on the three path types** | 17 subpackages of 90 to 1,500 lines. The program found one upward reference in it, an error value |

A few others were removed beforehand, such as the recovery of a pack during a correction, which became a parameter. The lack of further cycles was a surprise: the code had layers, and nothing showed them.

## What it cost, and what is left

- The interfaces are not all small. `layout`, the vocabulary of the others, exports about 140 names with fields and methods. `pieces` exports about 70, and the rest 5 to 46 each.
- `store` keeps 6,300 lines. Hashing, decryption, deltas, repairs and removals all change the states of the files, which one goroutine owns. A boundary between them would export those states.
- Its tests stay together, because they drive a whole store through crashes. Only three were tests of one part, and moved with it.
- "Migration" had meant the transfer of files to a new version. That is now a handover.

## Evidence that nothing changed

The seeded histories hash their traces. Of 12 storage histories, 11 had the same hash before and after the split, which is about the rate at which a seed replays at all.
Of 12 edition histories only 2 had. The likely cause is that each new map draws from the seeded generator, and listing files now makes its maps elsewhere; that was not confirmed.
One edition seed failed after the split and not before. 400 seeds on the old code then failed four times, once in the same way.

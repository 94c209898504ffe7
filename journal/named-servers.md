# A server is what its name says

## Problem

A process had to find its own entry in the catalog from an index, and the list can be edited. Each wrong answer got another inference: the only entry
that is silent, the last removed origin, an inode number that tells a copied state from the original, a UDP probe to each listed address, an assumed
rename that was verified by up to 64 dials, and a message by which one origin claimed its entry back from another. Three cases stayed open, and they
show why: a `serve` whose origin got a new address and a `serve` whose origin moved to another process have the same state and the same catalog.

## Options

| Option | Verdict |
|---|---|
| More evidence, such as a key for each machine | Not built. A copied directory has the key too, and the runbook copies keys |
| `init` writes `name = "main"`, so that editing an address is a move | Rejected. An operator who edits the address to hand the origin to another machine gets two processes of one name, which is the first open case again. Scripts that rewrite the sections would also drop the name |
| Signing links a removed entry to an added one if there is one of each | Rejected. It is the same guess, made earlier |
| The name defaults to the address, and a move is declared by keeping the name | Chosen. Old files and states need no conversion, because the stored address is that name |

The cost: changing the address of an unnamed entry now stops its server, with a message that has the line to add.

## Details

- **Shares stay keyed by address.** The budget is spent on whoever members dial. Keyed by name, a move would need no confirmation, and two machines with one name
  would both send at once. By address, the newcomer asks the former address first, and waits if a process of its own name answers.
- **Assist is keyed by name**, which removes the `moved ADDRESS` keys. They are converted when the file is read.
- **Two checks remain**, because a forgotten `--index` on a second machine would otherwise double a share. Both only refuse; neither selects an entry.
- **A running origin that is removed does not exit.** It holds its ports, since the kernel would answer every member at a closed one, and resumes if it is listed again.
- Wrong guess: that a coordinator could be an inline table in the list. The TOML library passes a custom type only the opening brace of one, so it is `"NAME=HOST:PORT"`.

## Tests

| Former test | Now |
|---|---|
| `TestKnownIssueServeTakesTheEntryOfAMovedOriginThatItHasNeverReached` | `TestServeLeavesTheEntryOfAMovedOriginThatItHasNeverReached` |
| `TestKnownIssueServeWithACopiedStateTakesTheEntryOfItsMovedOrigin`, `TestServeWithACopiedStateYieldsTheEntryOfItsMovedOrigin` | `TestServeWithACopiedStateLeavesTheEntryOfItsMovedOrigin` |
| `TestKnownIssueReplacementWithAFormerAddressStopsItsOrigin` | `TestReplacementWithAFormerAddressKeepsItsOrigin` |
| `TestServeYieldsAnAssumedEntryWhenItsMovedOriginAnswers` | `TestServeLeavesTheEntryOfItsMovedOriginWhileThatIsOff` |
| `TestReplacedOriginYieldsTheEntryOfItsReplacement` | `TestOriginThatIsNotListedDoesNotStart` |
| `TestReplacementWaitsWhileItsNameLeadsToTheReplacedOrigin` | `TestSecondProcessOfAMovedNameWaitsForTheFirst` |
| `TestOriginThatAnswersForAnotherEntryTakesItAtItsNextStart` | `TestOriginThatAnswersForAnotherEntryExitsUntilItHasThatName` |

The tests of a new address now keep the name, and those that start a second server from a copied state pass its name.

# Are the limits proved?

[limits.md](../docs/manual/limits.md) says that no change of the program removes its rows. A reader who wrote none of them tried, for each row, to describe a program that avoids the case.
An argument of the form "the program has the same input" fails if the program could have collected more input, or could answer "unknown".

## Not proofs

| Row | The program that avoids it | Result |
|---|---|---|
| An unread own copy on an absent drive | The move lists the directory while it is present | [Fixed](bugs/histories-after-the-redesigns.md#three-exemptions-of-the-checks-are-gone) |
| An identical copy at the path of a download that is gone | An exit records the absence | Fixed for every orderly exit. A replacement between two scans, or after a crash, remains |
| The downloads of a replaced invitation count as own copies after a loss of the state | The written list has survived, and only the link between the two numbers is missing. The servers have it | Fixed: a coordinator states the predecessors at each registration. An invitation with that number would have needed a new format. `TestDownloadOfAReplacedInvitationIsDeletedAfterALossOfTheState` |
| A small file shares a piece that outlasts its takedown | A tree of hashes for each file, with small files unpadded on the wire. The argument gave only the cost of [padding](file-alignment.md) | A known issue. It needs a new format of the pack and of the swap |
| An address misses an invitation that every copy of the log has lost | The invitation carries a keyed hash of its address, and the catalog revokes hashes. The argument assumed that the catalog must list every member | A known issue. It needs a new format of the invitation, and helps no invitation that is already mailed |
| A lost summary stops the shop | Copies keep the replaced entries | A [known issue](bugs/lost-summary-stops-shop.md) |
| A lost correction of a pack with shared pieces is sent again | Complete members have the lost file table, which the catalog's root verifies. `publish` could ask one for it | A known issue. Commands have no connection to members, so it is a new feature |

Neither the shared piece nor the missed invitation gives a wrong answer: members [withhold their confirmation](bugs/takedown-confirmed-despite-shared-piece.md), and `revoke` says that it does not know whose the unnamed members are.

### Attempts without a new format

Both were built as prototypes of under 30 lines, and dropped.

**Erase the taken-down part of a shared piece.** `trimRemovedFile` cleared the file's pieces from those that it keeps. On real processes no byte of the clip remained, and its 40 neighbours stayed in place. But the record still counted the piece, and `verify` failed
with "shares an invalid piece with another file" for the neighbours. A piece that is withdrawn instead is fetched again for them, with the clip. And if members did without it, a later member could get the neighbours only from the origin.
So the store would need files that are finished by their digest alone, and the swap a piece with a hole. The digest has 63 bits, and authenticates nothing today.

**Derive a successor's number from its predecessor's.** A replacement or an added device got a keyed hash of the former number and a serial. After a recovery, `revoke` also revoked eight such numbers that the log lacked. That covered the lost replacement of the expected failure.
But a `replace` after the recovery then issued the very invitation that had been lost. That one may be the leaked invitation which the operator wants to replace, and no rollback may [repeat a number](member-numbers.md). Each random bit that makes a repetition less likely doubles the numbers
to revoke, for each generation. Each successor is also a range of its own. It would trade a case that `revoke` reports for one that nobody notices.

**Put the address's hash into the invitation.** This was judged again, and not built. Partners verify each other's certificate and check its number against the catalog, so members of 0.5.0 would have to parse the new field and a new list of revoked hashes. A coordinator alone could refuse
the registration, but the member could still trade, and could present the invitation without the field while those of earlier releases stay valid. Refusing every number that the log lacks after a recovery needs no format, but locks out each paid buyer of the lost entries.

## Proofs that rest on a requirement

| Row | Requirement |
|---|---|
| An isolated member stays "complete" | It could say "unconfirmed" after some time, as it does after a restart. No time is short enough to be always right, and the state names its version |
| Members that never joined count as late after a lost first coordinator; the only server spends `assist_limit` again | A first start must give a verdict and must assist |
| Restored disk images exceed the pair bound | Members must trade while no coordinator runs |
| A frozen server's kernel retransmits | Some members have only TCP |
| A copy on a drive that was absent when the member gave another directory | A move by hand must not need a declaration at every takedown. [Fixed](bugs/absent-drive-confirms-takedown.md) since: one declaration suffices |
| Households complete 86.4% | The bound is 89.0%. It proves that 90% is out of reach, and not that 86.4% is the best |

The other rows hold as written.

# Allocating member numbers

## Problem

A number has 32 bits, and is never to be issued twice. A local log may be a restored image, so a command continued the last range only with a marker in memory, and otherwise started a random one. Three faults followed.

- **Ranges ran out.** They were 2,000,000 apart, and all were in the catalog, so about 740 fitted. Each reboot or container took one, and `invite` refused after 650. A shop that restarts would have been worse.
- **An image could have the markers:** the system volume on macOS and Windows, and any snapshot with the machine's memory.
- **Each invitation signed a catalog**, 1.2 kB for every online member, only because servers took the member count from it.

## Options

| Option | Result |
|---|---|
| A random range for every command, and no marker | Not built. It needs no evidence, but the first member has ten digits, each single invitation costs 4 bytes in every group and revocation instead of one bit, and two blind branches of 1,000 single invitations collide once in 2,000 forks |
| Numbers that follow the clock | Not built. Ten years leave 6 numbers a second, so a list of 120,000 runs 5.5 hours ahead of the clock, and a restore in that time reuses them |
| 64-bit numbers | Not built. Every credential, ledger and message has 32 |
| **Ranges that cost nothing, so that "unknown" can always start one** | Chosen |

## What changed

| Change | Its own gain |
|---|---|
| A signed catalog lists the 64 largest ranges, and the log all of them | With 10,000 ranges it stays under 2 kB. All of them would take 100 kB, and the limit is 60 |
| A new range halves its distance from the others whenever 16 draws fail | 10,000 ranges in the test, instead of 650. The first hundreds are still 2,000,000 apart |
| A mailed CSV fills only gaps of up to 1,000 numbers | That was the reason for the distance: closer ranges would have invented up to 2,000,000 members |
| A marker has the wall clock minus the time since boot, and its name the boot ID | A reboot invalidates it on every system, without a boot ID too. So does a restore of the memory, once the clock is corrected |
| An invitation is an entry without a catalog. Servers derive the members from the log | Nothing is sent to members. They pace their requests by the count, so they get a catalog when it has doubled and grown by 1,000, with `apply`, and with any other change |

The server's catalog takes the sequence number of the entry that last changed its members. The verdict identifies an audience by that number, and would otherwise take two audiences for one.
An entry without a catalog no longer starts an epoch, because only members need one.

**The cost.** If every copy of the log is lost, a member's catalog shows the members only up to the last signed one. The later invitations stay valid, their numbers are not reused, and the mailed CSV restores them.

**What remains.** A snapshot of the memory that resumes with its old clock, and reaches no server with a later entry, has the same state and input as the original had.

## Found on the way

Without an epoch for each invitation other branches won, and one of the seeded histories lost a pack's record. Both branches had given one version number to different files of the same pack. The winner kept its
files, but took the loser's record, because only the loser had rewritten that. The record of a current version is now replaced only by one of the same files (`TestKeptVersionKeepsItsRecord`).

## A hold that only members know

A member kept the catalog of one former epoch, so two recoveries in a row erased a hold that no server had seen. It now keeps each one until it has sent it to a coordinator and has a later one to send, and always the last four.
`TestEveryFormerEpochsCatalogSurvivesARestart` had 1 of 6 before.

## Replaced tests

| Former | Now | Why |
|---|---|---|
| `TestKnownIssueInvitationsAfterRebootsExhaustTheRanges`, `TestInvitationsAfterRebootsLeaveRangesForRecoveries` | `TestInvitationsAfterRebootsNeverRunOutOfNumbers` | An invitation and a recovery after 10,000 ranges |
| `TestKnownIssueDiskImageWithItsMarkersReusesAMemberNumber` | `TestImageWithItsMarkersReusesNoMemberNumber` | The former recreated the markers with the running machine's clocks, which no restore does. The new one gives the image its markers, and then the clocks after each kind of restore |
| `TestRangesCannotGrowIntoEachOtherUntilNoneIsLeft` | `TestRangesKeepTheirDistanceAndDoNotRunOut`, `TestRangeThatReachesAnotherContinuesElsewhere` | Ranges may now meet |

Independent review: the replacements are as strict as their predecessors, and each contract was changed on purpose. The one case that is no longer exercised as a failure, a snapshot of the memory that keeps its old clock, has the inputs of the original and is a stated limit. The histories draw the same numbers for the existing seeds.

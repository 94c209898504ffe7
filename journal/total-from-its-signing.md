# A total counts from its signing

## Problem

A first total included all earlier bytes, and nobody had a reason to guard those. A [damaged or restored file](bugs/first-total-omits-lost-count.md) lost them silently,
and a lost disk looks like a first start. The promise "all that the servers ever send" could not be kept.

## Options

| Option | Verdict |
|---|---|
| Stop the servers if the count before the total may be lost | Rejected. It cannot see a lost disk |
| Each server starts from zero when it first sees the total | Rejected, although it deletes the most code. A server that is cut off sends between the signing and that moment, and those bytes would be free |
| The same, with the signing time to tell | Rejected. It compares two machines' clocks |
| The catalog has each account's count at the signing, and what the operator states as spent | Chosen |

An unknown count is not deducted, so every error is on the safe side. A deducted one is first added to the sum, or a restored server would get the difference for nothing.
The file of a running server is not read, because it includes a reservation.

Wrong guess: that a statement needs no change to leases. Seed 18 of `TestTotalCountsFromEachStatement` sent 100.5%: a statement lowers the remainder as a lower limit does. A lease now belongs to one offset.

`TestFirstTotalIncludesAServerThatIsOff` and the control run of `first_total_forgets_count.py` encoded the former contract. `TestFirstTotalCountsOnlyTheLaterBytesOfAServerThatIsOff` and `TestTotalCountsFromItsSigningPlusWhatIsStated` replace them.

## Assist

A lone server that [loses its disk](bugs/sole-origin-forgets-assist.md) under a total already waits for the operator, so the same statement now carries assist. Without `--assist-spent`, all of `--spent` counts, which is an upper bound.
Without a total the case stays, as a limit. Options that were not built:

- Naming an account for assist in every catalog. An origin that starts from a copy of the directory, as the runbook has it, would then assist nobody until it is confirmed.
- Signed counts that members carry back. Those who got the last assist have finished and left, so it is only a lower bound.
- A second copy in the operator directory. It is on the same disk.

## A file of format 1

It has no ID, so a restore after a reboot looked like the upgrade itself. The conversion is now recorded in the operator directory, which a restore of the server's state leaves,
and a restore of that directory takes a recovery, after which such a file is refused. An image of the whole machine from before the upgrade, without a recovery, is the upgrade again.

## Markers and logouts

systemd deletes a login user's files in `/dev/shm` at logout. A missing marker means a reboot, so the downtime was charged at the budget, and the origin stopped.

| Location | Verdict |
|---|---|
| `/var/tmp` or the state directory, with the boot ID | Rejected. A snapshot restores it together with the file, and it would then vouch for the rollback |
| The user's keyring | Rejected. It ends with the user's last process, and containers block it |
| `/run/user` | Rejected. It is removed at logout |
| `/dev/shm` and the first writable tmpfs of `/run/lock`, `/run` and `/tmp` | Chosen. `/dev/shm` stays for containers that share it, and for markers of earlier releases |

A script that imitates a reboot must now empty both. `TestMarkersSurviveALogoutButNoReboot` does.

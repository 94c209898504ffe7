# A failed read, and a lost lock

**Problem.** `EIO` means a bad sector, whose piece must be fetched again, or a drive that is going away, whose pieces must be kept. The store took it for the first. With a fault at each disk call, 9 of 18 combinations of scenario and fault lost a piece.

| Option | Result |
|---|---|
| Check the marker by `lstat` | The former design. A shut-down ext4 answers from its cache |
| Never withdraw for `EIO` | One bad sector would pause the member for good |
| Withdraw after 5 minutes of errors | A drive can be absent for longer, and each repair waits |
| Sync the marker, and repeat the read | Not enough: after a remount the cached handle still fails while the marker works |
| Read through a new handle, probe, read, probe | Chosen, as `Location.RetryRead`. Only its `ErrBadSector` is damage, so a site that forgets it pauses instead of losing data |

A state file in JSON gets no such verdict. If it is unreadable the store pauses and names it, as for a header or a table.

Adding corrections and moves to that test, and the state directory's calls, found three more: a failed `statfs` counted as a lack of space and hid the former film, one failed `lstat` gave an own file an edited name, and another made a retired version active again.

## The lock

A lock belongs to a mount, so it ends with the drive.

| Option | Result |
|---|---|
| Lock again when the drive returns | Rejected: the ledger in memory could overwrite one that another computer has advanced |
| Keep running while it is absent, and restart at its return | Rejected: the ledger retries its write, and could do so before the check |
| End the peer at the absence, and start a new one | Chosen. The check is one `stat` and one `fstat` every 2 s |
| Detect the loss by taking the lock again | Rejected: where locks are ignored, the member would restart forever |

A drive that is used elsewhere and returns within the 2 s of the check, and the 2 s in which swaps drain, is not covered.

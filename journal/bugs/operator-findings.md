# Five findings about the operator's commands and the servers

Each comes from [the tests after the redesigns](findings-after-the-redesigns.md), except the last, which failed a CI run.

## Names under embargo

An empty file and a copy of a public file needed no declaration, because their contents are known. Their names are not:
`Dune.srt`, created empty beside an embargoed `Dune.mkv`, was published in the clear.

| Option | Result |
|---|---|
| Refuse such a file only in a new directory that has hidden files (9796fa0e) | Fixes the directory's name for 35 lines, and leaves the file's own |
| Every added clear path needs a declaration: files, and empty directories | **Chosen.** It replaces that list of new directories, and covers the third case, the empty directory, which nobody had reported |
| Renames need one too | Not done. A rename of a public file is the operator's own act on that file, and renaming a directory of 6,000 files would teach them to pass `"*"`, which also declares new contents |

An empty file never counts as renamed, because every empty file has the same digest, so nothing shows whether it came from a hidden path.

Three tests encoded the former contract. `TestKnownContentsNeedNoDeclaration` lost its empty file, and the test of a mixed directory its copy;
`TestAddedFileWithKnownContentsNeedsADeclarationForItsName` has both, with the opposite result. In `TestDeclarationHistories` a public file that returns under a new name may now be refused.
Wrong guess: that this was the only such step. Two of 60 seeds also refused a rename, because a wrong `--pack` had replaced the pack before it, so that the file was added. The model now knows what each pack has.

## A slow server's clock

A server that took over 2 s counted as absent, and a correction was dated by the operator's clock alone. No timeout separates a slow server
from a stopped one, and a correction must be possible while the servers are down, so the limit stays. A correction now waits 10 s more if **no** server has answered.
A refused connection costs nothing, and a first publication does not wait. Raising the timeout of every command was rejected: one dead server of three would delay each sale.

## An image with a count of e5322c3

That format has neither a time nor a marker. It now gets the rule of the current one: the time from the file's last write to the machine's
start counts at the budget. An upgrade without a reboot costs nothing. The first attempt charged until now, and stopped the upgrade test's server.
That test's archive is months old, which is exactly a restored image, so it now sets the file's time, and `TestFileOfFormat1IsChargedUntilTheMachineStarted` has both cases.

## Retransmissions on Windows and macOS

`TCP_INFO_v0.BytesRetrans` and `tcp_connection_info.tcpi_txretransmitpackets` now feed the path that Linux before 4.19 uses, which has tests. The two system calls are compiled and **have not run**:
Wine 8 does not implement `SIO_TCP_INFO`. Windows reports no unsent bytes, so its reserve covers only the data in flight.

## A sharing violation under Wine

Eight writers of one change log failed to read an entry that another had just renamed into place. `MoveFileEx` holds the file open for deletion until after the name is visible,
and Go's `os.Open` does not pass `FILE_SHARE_DELETE`. Any reader of a replaced file could meet that, so the fix is in `disk.OS`, and not a retry in the log.
A test that holds such a handle failed before it; the contract test then passed 60 of 60 runs.

A second reader compared the tests that these fixes changed with their former versions, and accepted them.

# Slow volumes, open files and media managers

## Zeros without sparse files

On exFAT, 8 MB of a 2 GB file cost 1.85 GB of writes. The first fix kept distant pieces in memory and wrote the zeros in steps, but all steps in one call of the store's loop, and those for a piece from before the file table under the exclusive lock. The last piece of a skipped or removed film also kept the whole film allocated, so neither helped on a full drive.

| Option | Verdict |
|---|---|
| Fetch in order | No zeros, but such a member would have nothing that its partners lack |
| Segment files, joined at the end | Three writes of each byte: zeros, data, copy |
| Slots in arrival order, permuted in place | Needs a durable map that survives a torn exchange |
| A second file for each film's last piece | Frees the space, but five readers, moves and corrections must know it, and the zeros stay in the way |
| **Hold the piece in the spool** | Chosen. Its slots already verify themselves, and it also takes a piece whose file is locked |

Only the last was built. The figures are from three real members and a server on a heavily loaded machine, both builds at the same time, three runs each. One member is on `exfat-fuse`.

| Run | Measure | In memory | Spooled |
|---|---|---|---|
| One film of 1.2 GB, 20 Mbit/s links, the driver's writes slowed to 8 MB/s; the member joins 50 s late | Held | 8, 8, 32 MB after 167-170 s | 95, 101, 118 MB after 41-43 s |
| | Sessions that its partners ended for a stall or a timeout | 7, 10, 11 in that time | 0, 0, 0 in that time |
| | `pollen status` | Blocked for over 2 minutes | Answered |
| Two films of 600 MB, 40 Mbit/s, not slowed | Time to complete | 183, 186, 189 s | 183, 188, 192 s |
| | Written by the driver | 2.07-2.08 GB | 2.07-2.14 GB |
| | Volume in use after one film is removed | 1,148 MiB | 576 MiB |

The writes are not halved, and cannot be while pieces arrive in random order: each byte is preceded by a zero or by a copy.

**A wrong guess:** the first comparison showed no difference, and seemed to say that steps had been enough. The delay had been put on `pwrite64`, and the driver calls `pwrite`.

**What the tests found.** The comparison of a spooled piece with its locked file read the spool, and so always succeeded. A load that displaced an edit because of a stale slot left a whole copy, which a crash turned into a conflict.

## Locked files

A replaced file was adopted by the new version and displaced later. That needs a file of the same path, so a rename, a withdrawal or a second correction paused the pack.

| Option | Verdict |
|---|---|
| Leave it owned by the retired version | Every later migration must load that version, and two versions could own one path |
| Copy it during the migration | Minutes under the exclusive lock |
| **A durable list of paths that no version owns** | Chosen. It replaced the adoption, and needs no probe: a rename that fails adds the path |

The pack could be called complete while a withdrawn file is open. It is not, because `--exit-on-complete` would leave that file for good.

Choice histories now keep a file open for up to 20 s. Two of the first 946 lost a skipped film that was withdrawn while open and then returned: an occupant did not count as delivered.

## A tag after every repair

| Option | Verdict |
|---|---|
| Keep only the newest copy | Loses an edit |
| Store edits as differences | Small for a tag, but the repair and the tagging go on for ever, with a copy of the film each time |
| Set the file to Skip | Get would then do nothing visible |
| **Stop at a limit, and leave the edit in place as an occupant** | Chosen. The other program then has what it wants and stops. A film takes at most four times its size |

## Extended attributes

A new attribute and an edit that restores the modification time leave the same timestamps.

| Option | Verdict |
|---|---|
| Ignore the change time | A false "complete" until the scrub |
| Accept a change time if the attributes changed too | The same, for an editor that does both |
| **Ask the kernel whether the data was written** | Chosen. macOS has a counter. On Linux a one-shot `inotify` watch is one: adding it again returns the same descriptor only if it has not fired |

After attributes were set on four films of 20 MB, a real member read 8.6 MB in 15 s, the size of one scrub batch, and stayed complete. The macOS call follows getattrlist(2) and has not been run.

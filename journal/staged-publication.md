# Publishing from a bucket without touching the served copy

## The problem

`publish URL` and the origin shared one copy of the bucket. The command made it equal to the bucket and then hashed it, so everything between that and the entry
(a dry run, a refusal, a failed download) [destroyed the published film](bugs/dry-run-destroys-origin-copy.md). The invariant is now: **the copy takes only files of a signed version.**

## Options

These were compared by reading, not measured.

| Option | Result |
|---|---|
| A second copy for the command | Simple, but the origin on the same machine downloads the pack again, and the disk needs twice its size |
| Hash changed objects as streams | The build reads files in any order and on all cores, and encrypted ones twice |
| An overlay of paths in `manifest.Build` | No links, but the scan, the check for writers, three readers and the report would each need it |
| A staging directory with the changed objects and hard links to the rest | **Chosen.** The build is unchanged. Without hard links it copies |

The staging directory is a second `Mirror` with an index of its own. One step moves the staged files that a signed version lists. The command runs it after its entry, the origin
before each copy and the next command before it stages, so a kill after the entry loses nothing, even if the bucket changes again.

Keeping the downloads of a dry run would save the second download. They are deleted, because a dry run is promised to change nothing, and an unpublished cut should not stay on a server.
Only a failed download and an entry with an unknown outcome keep them.

## What a first draft got wrong

- It compared staged files as the origin does, which for a table without digests is by size. A dry run of a cut of equal size would again have replaced the film. The step needs equal digests.
- It also ran that step when it discarded a stage. A dry run would then have restored a file that the origin had deleted for a takedown.

# A pack's source in a bucket

## The problem

After the change log, the films were the last thing that an operator had to copy to each server, after every correction and after every lost disk.

## Options

None but the chosen one was built, so these are arguments, not measurements.

| Option | Why not |
|---|---|
| Read each piece by a range request | Every piece sent is a paid request and a round trip, 54 copies' worth at most, and an outage of the bucket stops the seeding |
| `publish` uploads the files under their digests | Immutable, which is attractive. But films usually arrive in a bucket from the laboratories already, and commands would need write access and multipart uploads |
| Mirror by the bucket's listing | An upload for the next version would at once damage the current one on every origin |
| **Mirror by the signed file table** | Chosen. An object enters the copy only if it has the published digest, so the bucket may run ahead |

`publish` alone follows the listing, since it has to find out what is there. It shares the copy with an origin on the same machine, under a lock, so the pack is stored once.

The origin does not poll the bucket. It copies after a new version, and while its own monitor of the source reports a fault. An object that had the wrong contents is requested again with `If-None-Match`,
so a wrong film of 4 GB is downloaded once and not every minute. Damage that changes no timestamp makes it hash the whole copy, after 20 s and then at doubling intervals.

The digest has 63 bits and authenticates nothing. Every piece is still verified against the signed root before it is sent, so a hostile bucket can stop an origin, and do no more.

A source that contains the change log is refused: the log has the embargoes' keys.

# The change log's storage: a bucket, not etcd or Raft

## Problem

Commands, and later a ticket shop, write from several machines, and a confirmed change must survive the loss of any of them. That needs agreement, and Pollen was to contain no quorum protocol.
The log needs just one operation from whatever supplies it: create entry *n* if it is absent.

## Measurements

Real processes on loopback, pinned to 4 cores of a busy 32-core machine; three runs each, shown as ranges. Each writer reads to the end of the log, appends 200 bytes, and repeats after a conflict.
The directory (2,000 appends a run) and SeaweedFS 4.18 (400) ran `BenchmarkDirectory` and `BenchmarkSeaweedFS`. One etcd 3.4.16 node (400) ran the same loop through its JSON gateway, with a transaction on `create_revision`, and without signing or verifying.

| Storage | Writers | Appends/s | Conflicts per append | p50, ms | p99, ms | Worst, ms |
|---|---|---|---|---|---|---|
| Directory | 1 | 862-1,021 | 0 | 0.9-1.1 | 1.6-1.9 | 10 |
| | 2 | 932-1,082 | 0.5 | 0.9-1.0 | 1.5-1.8 | 1,125 |
| | 8 | 567-574 | 4.4-4.6 | 3.6-5.5 | 80-95 | 194 |
| SeaweedFS | 1 | 222-231 | 0 | 4.0-4.2 | 10-11 | 20 |
| | 2 | 141-143 | 0.003 | 3.4-3.6 | 9-12 | 2,101 |
| | 8 | 32-47 | 0.06-0.18 | 3.5-3.9 | 4,108-4,168 | 7,804 |
| etcd | 1 | 794-840 | 0 | 1.1-1.2 | 2.7-4.0 | 5 |
| | 2 | 726-817 | 0.5 | 1.1-1.3 | 26-51 | 80 |
| | 8 | 387-435 | 2.4-2.6 | 2.6-4.5 | 135-183 | 229 |

SeaweedFS stalls each loser of a contended key for whole seconds, so it has few conflicts and a long tail. The directory is not fair either: of two writers that never pause, one waited for about a second, half of the run.
No hosted bucket was measured; its round trip, not these figures, would set the rate of one writer.

## Choice

**etcd is faster: 3.6 times with one writer, and 10 times with eight.** The bucket was chosen all the same.

- Commands come minutes apart, and a shop appends batches from one server at a time. Nobody needs more than one writer's rate.
- A festival's one technical employee can rent a bucket. etcd that survives a lost machine is three more machines, with certificates, compaction and backups.
- etcd limits a request to 1.5 MiB by default. An import of 120,000 people, or a snapshot, is several MB, and would need chunks or a bucket beside it.
- An embedded Raft library needs a majority of Pollen's own servers. The usual installation has one or two, and with two the loss of either stops all writes. An emptied server would also have to be kept from voting, which is the kind of protocol that was ruled out. It was not built or measured.

## The client

| Client | Program with only the four calls | Modules | |
|---|---|---|---|
| aws-sdk-go-v2's `s3`, without its `config` package (chosen) | 12.4 MB | 11 | The code that finds credentials or instance metadata is not linked at all |
| minio-go v7 | 11.3 MB | 19 | Its credentials package, which includes a metadata provider, is always imported |

The SDK's retries are off. If it repeated a `PUT` whose answer was lost, the second would return 412, and the writer would take its own entry for a conflict and make its change twice.

## What failed

- **One probe object for all writers.** It made the check of `If-None-Match` a single request. But it is a contended key: with eight writers starting at once on SeaweedFS, four timed out after 10 s. Each process now probes under a random name.
- **Reading once after a lost answer.** "Absent" proves nothing, because a paused server can still apply the request. Only an existing name decides, so the `PUT` is repeated until there is one.
- **Shorter election timeouts** did not shorten SeaweedFS's start of 17 s, so its tests are left out of `-short`.

SeaweedFS kept all of 939 confirmed objects through three SIGKILLs during writes. A loss of power was not tested.

## Linearizability

`TestCommandsAreLinearizableWhileTheBucketFails` runs the real `invite`, `lookup` and `revoke` from four operator directories on one real SeaweedFS, and checks their history with Porcupine against a list of members.
A proxy drops the answer to every fifth new entry. The bucket is paused with a write in flight, then killed just after another, and restarted. A server is killed twice, once with the loss of its state; two members complete while the bucket is down.
A command that fails must have changed nothing, unless it says that it may be in force. The first run had 142 operations, of which 4 had an unknown outcome, and 21 more failed cleanly. It passed, in 95 s.
The test now ends with the loss of the whole bucket, a `recover` from the server's copy and a lookup of every address; that run had 249 operations, 2 of unknown outcome, and passed in 65 s.
It also checks that one changed member number makes the history illegal.

# The runbook's week, without a manual copy

An independent check of the shop, the buckets, the second dashboard and the webhook, from the manual. All figures are from real processes on one loaded machine.

## Setup

SeaweedFS 4.18 held the log and the films. `pollen serve`, and a coordinator with an origin, started from their keys, each with a dashboard and a webhook. Two shops served TLS.
Ten members took six packs of up to 12 MB: two embargoes, two groups, two corrections, a takedown and two test streams. Nothing was copied but each server's keys and `shop.key`.
Each server's `bucket.toml` was written by hand. The systemd units were read, not run.

## What failed

| Seen | Cause | Fix, and the test that failed before it |
|---|---|---|
| The API added a buyer to the jury, and the servers agreed, but the buyer never got the screeners. A refund likewise reached no other member | The first amendment after any command that signs a catalog was empty. `Catalog.Base` of an edited copy of a fresh catalog is that copy, so it was compared with itself. The tests had a sale first, or read the servers' state | `SignAmendment` takes the unedited catalog. `TestFirstAmendmentAfterACommandReachesMembers` |
| With the bucket down, `release --yes` failed, and `broadcast` would not have started | Both opened the log first | They fall back on the saved catalog, and `release` takes the servers' log. `TestPremiereAndBroadcastNeedNoBucket` |
| Read in the code: a silent bucket held each announcement of a running broadcaster for 10 s | It read the log before each | It follows the log in the background. No test; a real stream of 16 s missed nothing while the bucket was paused |
| After a takedown and the deletion of its object, a new origin was never ready, and the others kept a hidden copy | The copy and the scan asked for every file of the version | Both leave out a file whose pieces are all withdrawn. `TestOriginNeedsNoObjectThatIsTakenDown` |
| While an origin copied a bucket, its log and the webhook said "restore the files", and the pack was "behind" | The origin took its copy for the operator's directory | A fault of a copy is "copying" until the copy itself fails. The same test checks the log |
| An origin that got its log late began to copy 8 s later, and could have waited a minute | Attempts without the file table had doubled the delay | The log's versions are part of what starts a copy. Now ready within 3 s of a wipe |
| The webhook repeated one alert | The SDK's error has the request's ID, which differs in letters too | An error has only its cause. `TestRepeatedFailureHasOneText` |
| A stream from another machine, after both origins were wiped, continued the counts of an ended one, with an interruption | Only origins were asked for the end | A broadcaster without any record asks the coordinators. `TestNewMachineLearnsOfTheEndFromACoordinatorAfterTheOriginIsWiped`, whose first form passed without the fix: the simulated clock precedes the first epoch, which takes another path |
| The runbook copied films and backups in every step, and systemd would have had no credentials | It predates the buckets | Steps 4 and 6, and the table of failures |

`TestRecoveryKeepsAShopKeyRevoked` has one more sale in its setup, and the same assertions. The very first sale now amends the catalog, as intended, so a revoked key failed there before the log could refuse it.

## What held

| Promise | Check |
|---|---|
| A retry gives the same answer; no sale is lost; no number is used twice | 8 clients made 1,399 writes for 877 buyers at random shops, and repeated 102 that failed. Meanwhile a shop was killed and one paused, a server was wiped and one paused, the bucket was paused and killed, and an address was erased. Then the bucket was wiped, and `recover` run. Every repetition gave its first answer, every lookup matched, and 1,212 numbers were distinct |
| The shop's key | `publish`, `apply`, `invite` and `release --hold` were refused on its machine. After `revoke-key` the next request got 401, and its buyers stayed |
| A sale sends members nothing | A member received 0 bytes from the servers during 50 sales, and 1,740 for one refund |
| Servers follow within 2 s | In 5 of 5 invitations, both dashboards had the member 10 ms after the command ended |
| Bad input | 18 of 19 requests got a 4xx, with the field where one was the cause. Four were repeated while counting entries, and added none. The nineteenth repeated a field, whose last value counted. That is now refused too |
| The bucket is down | 503 or exit code 1, at once or after 10 s. A scheduled release and a server's restart went on |
| Ticket exports | 46 of 50 ways to save one gave the same result, three were refused with their cause, and one had no rows |
| Alerts | With a pack's object missing, both webhooks had "behind" and "stalled for 8 of 8". Both ended after the upload |
| Integrity | Eight members' files of four packs equalled the source, without the one that was taken down. Only the jury had the screeners |

## Left as it is

- `pollen status` does not recognize a server's directory that has only keys.
- "Behind" ends at the deadline, whatever the verdict.
- A broadcaster whose own record is of an unfinished stream still continues that, if every origin has lost the end of a later one. Not run.

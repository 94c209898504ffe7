# Journal

Each page records one design decision: the problem, every option that was tried with its numbers, and what failed. A page describes the code of its time;
[docs/](../docs) describes today's. [bugs/](bugs) has one page for each bug, named after its symptom.

## Start here

- [Where the time goes](where-the-time-goes.md)
- [The figures after the work on speed](figures-after-the-speed-work.md)
- [Four audiences that no change was tuned on](new-audiences.md)
- [No one-for-one schedule completes 90% of `households`](households-bound.md)
- [What the barter literature offers a one-for-one swarm](literature.md)
- [Baseline](baseline.md)
- [Are the limits proved?](limits-audit.md)

## Trading

- [One ordered swap log per pair](swap-log.md)
- [One owner for the trading state](trading-state.md)
- [Piece choice](piece-choice.md)
- [Whole files first](whole-files.md)
- [First films](first-films.md)
- [Partners, timers and the end of a download](partners.md)
- [Fewer, steadier partners](steady-partners.md)
- [Matching members by upload rate](matching.md)
- [Which policies strand members](policy-comparison.md)
- [Which origin and partner rules pay](ablation.md)
- [Damaged, restored and wiped ledgers](ledger-loss.md)
- [One invitation on devices that alternate](two-devices.md)
- [How soon a coordinator knows a ledger's position](position-interval.md)
- [Admitting 1.2 million members](entry-swaps.md)
- [Stretch of the fastest members in a short job](fast-member-stretch.md)
- [The slowest members when machines fail](machine-failure.md)
- [The first and last seconds of a fast member](fast-minority.md)
- [A fast member that joins late](late-members.md)
- [Leaving the padding off the wire](omitted-padding.md)
- [Uplink pacing](uplink-pacing.md)
- [The pacer on busy cores, and on slow links](pacer-under-bursts.md)
- [The probed rate under pauses](rate-probe.md)
- [Another upload in the household](competing-upload.md)
- [Several packs on a member](several-packs-on-a-member.md)

## Members that would be late

- [Planning assist, and the operator's total](assist.md)
- [One owner for each allowance](assist-owner.md)
- [Making a false need earn nothing](false-need.md)
- [Matched rescue](matched-rescue.md)
- [The last member's rate under packet loss](last-member.md)
- [A swarm that loses its origin](lost-origin.md)
- [Meeting without a coordinator](stand-ins.md)
- [The mechanism of uneven swaps](uneven-swaps.md)
- [The policy of uneven swaps](uneven-policy.md)
- [Learning members' hours](learned-hours.md)
- [A smaller edition](smaller-edition.md)
- [The ordered files at the deadline](ordered-files-at-the-deadline.md)
- [Forecasting without simulating](forecast.md)

## Servers

- [Dealing the first copy, and rescue](origin-dealing.md)
- [Copies beyond the first](extra-copies.md)
- [Failover among 120,000 real members](failover-at-size.md)
- [The operator's steps with the whole audience connected](whole-audience.md)
- [Enforcing the budget on the wire](origin-budget.md)
- [What the origin must remember](origin-state.md)
- [A reserve for retransmissions](retransmission-reserve.md)
- [Bytes that the kernel sends without a write](unadmitted-bytes.md)
- [Large writes to every member](large-writes.md)
- [One budget for all servers](one-budget.md)
- [One egress total for all servers](egress-total.md)
- [A total counts from its signing](total-from-its-signing.md)
- [A server is what its name says](named-servers.md)
- [Coordinators under load and failure](coordinators.md)
- [A coordinator's memory for each member](coordinator-memory.md)
- [What a member costs its coordinator](control-traffic.md)
- [Where a device record lives](device-replicas.md)
- [A catalog for 1,200,000 members](catalog-deltas.md)
- [Suspected server bugs that break no promise](server-leads.md)
- [Resource limits](resource-limits.md)

## Network

- [One transport for every platform](portable-transport.md)
- [Credentials and handshake size](identity.md)
- [Wire versions and dialling](wire-versions.md)
- [Members behind NAT](reachability.md)
- [Symmetric NAT](port-search.md)
- [Router entries](router-entries.md)
- [TCP hole punching without UDP](tcp-punch.md)
- [Proxies and port 443](closed-networks.md)
- [Small MTUs, stalled transports and NAT64](stalled-paths.md)
- [Loss and distance](loss-and-distance.md)
- [Fast links with delay or slow syncs](fast-links.md)

## A member's disk

- [Storing pieces](storage.md)
- [The file table and corrections](file-table.md)
- [Each file starts a piece](file-alignment.md)
- [The states of a file, and what a preference follows](file-states.md)
- [One list of what Pollen wrote](written-list.md)
- [Acting on a file that was checked earlier](checked-files.md)
- [A failed read, and a lost lock](failed-reads.md)
- [Preferences and space of an edition](derived-preferences.md)
- [Keeping a member's files](retention.md)
- [What a correction costs](correction-cost.md)
- [Fetching only what a correction changed](correction-deltas.md)
- [Making a report of "complete" true](complete-reports.md)
- [Progress that follows the member](output-location.md)
- [An output directory that disappears with its state](absent-output.md)
- [Slow volumes, open files and media managers](real-disks.md)
- [Downloading many small files](many-files.md)
- [Hashing and decrypting at the disk's speed](restart-and-decryption.md)
- [A member with a full copy fetches many pieces on a slow disk](full-copy-on-a-slow-disk.md)

## A member's program

- [The desktop program](desktop.md)
- [One HTTP server for a member, and no test hooks](member-http-server.md)
- [The library](library.md)
- [Playing a film while it downloads](playing.md)
- [Other screens](other-screens.md)
- [CPU and memory of a peer](peer-cost.md)
- [The floor of a member's CPU time, and its buffers](cpu-floor.md)
- [An invitation as a link](invitation-link.md)
- [A member on a NAS or Raspberry Pi](small-computers.md)
- [Updates by barter](updates-by-barter.md)
- [The first start of a new build](first-start.md)
- [A probation after the trial](probation.md)

## The operator

- [The operator's state as entries of one log](operator-state.md)
- [Acting on what the operator meant](operator-intent.md)
- [The change log: entries, snapshots and erasure](change-log-format.md)
- [The change log's storage: a bucket, not etcd or Raft](change-log-storage.md)
- [Servers' copies of the change log](change-log-copies.md)
- [One exchange for the change log](log-delivery.md)
- [Telling a lost entry from the end of the log](lost-log-entries.md)
- [Joins against an exact model](exact-joins.md)
- [Restored disks and the identity of signed state](stale-state.md)
- [Allocating member numbers](member-numbers.md)
- [Finding, replacing and revoking invitations](invitation-support.md)
- [An API for a ticket shop](shop.md)
- [Mistakes in publishing](publishing.md)
- [A pack's source in a bucket](sources-in-a-bucket.md)
- [Publishing from a bucket without touching the served copy](staged-publication.md)
- [Preload under embargo](embargo.md)
- [Who may release a key at its time](release-witnesses.md)
- [New contents need a declaration while an embargo is pending](embargo-declarations.md)
- [A takedown's digests are fixed when it is signed](takedown-digests.md)
- [The runbook's week, without a manual copy](runbook-week.md)
- [The dashboard's data](dashboard.md)
- [The dashboard with 1.2 million members](dashboard-scale.md)
- [Alerts, and a dashboard on any coordinator](alerts-and-second-dashboard.md)
- [A verdict from receipts](verdict-receipts.md)
- [Evidence for the verdict](verdict-evidence.md)

## Live

- [Live chunks: clock, code and settlement](live-chunks.md)
- [The live policy](live-pacing.md)
- [A live segment's identity](live-identity.md)
- [Deadlines when a clock pauses, and counts when a viewer restarts](live-clock.md)
- [Live counts: what is recorded, declared or unknown](live-unknown-counts.md)
- [The link from the broadcaster, and a standby](live-feed.md)
- [The playlists that Pollen reads and serves](live-playlist.md)
- [Renditions, churn and a shorter deadline](live-renditions.md)
- [Viewers that fall behind](live-churn.md)
- [Admitting 600,000 viewers on 20 MB/s](viewer-admission.md)
- [CPU time of a viewer, and a viewer on a saturated core](viewer-cost.md)

## Testing

- [Histories of the budget and the total](budget-histories.md)
- [Finding tests that fail now and then](intermittent-failures.md)
- [A test bed of real processes](test-bed.md)
- [Auditing the promises from records](audit.md)
- [Loss, NAT behaviors and slow disks in the lab](network-emulation.md)
- [Scaling the festival down to 120 peers per core](rehearsal-scaling.md)
- [Simulating the full job](simulator.md)
- [The rehearsal, real and simulated](simulator-comparison.md)
- [The simulated network](simulated-network.md)
- [The real system in simulation](simulated-histories.md)
- [Independent check](independent-check.md)
- [Independent check of corrections, restarts and a lost origin](independent-check-of-corrections.md)
- [Independent check of scale and playing](independent-check-of-scale-and-playing.md)
- [Reproductions whose contract changed](replaced-reproductions.md)
- [Results up to the first release](first-release-results.md)
- [The time of `go test ./...`](test-time.md)
- [The figures of 0.5.0, run by run](final-figures.md)
- [Independent check of all features together](independent-check-of-all-features.md)
- [What the testers of the fixes found](testers.md)
- [Review of the changed tests](reviewed-test-changes.md)
- [Alternating runs, or simultaneous ones](side-by-side.md)

## Code and documents

- [Writing each mechanism once](shared-mechanisms.md)
- [A manual by task, under 18,000 words](manual.md)
- [Layers, and the packages of the operator](layers.md)
- [Splitting the member's store](store-packages.md)
- [Converting a member's old files once](member-migrations.md)
- [Old formats of the operator's and the servers' files](server-migrations.md)

# Deadlines when a clock pauses, and counts when a viewer restarts

## Paused clocks

An origin was stopped for 8 s together with its `CLOCK_BOOTTIME`, as a hypervisor does. For the next minute two thirds
of all segments were released 2.5 to 5 s late and counted as on time. The origin sampled the feed once a minute, and a
viewer took any lower reading for a tighter bound, so one wrong origin set every viewer back.

| Option | Result |
|---|---|
| A viewer never accepts a lower reading | The first guess, and wrong: when the *feed* pauses, the stream clock really falls back, and every later chunk would be missed. It also does nothing for a new viewer |
| Raise the estimate to each signed publication time | Only a lower bound. The error that remains is the chunk's travel time, which is seconds just after a pause |
| A fresh sample before each release | Sound, but an estimated 150 bytes for 60,000 viewers every 4 s is 2.2 MB/s, 11% of the budget, and a slow origin would stop all playout |
| The origin relays each probe to the feed | Removes the origin's clock, but joining would depend on the venue's link, and it covers neither other machine |
| Take the earlier deadline of the samples before and after a publication, and hold releases on any sign of a pause | Chosen |

Extrapolating forward from a sample is safe if the feed pauses, and backward if the local machine does. The minimum covers
both, so what remains is to get the later sample in time. The origin takes one after every chunk, which costs one round trip
to the feed before seeding, and tells its viewers if the clock jumped.

The wall clock only raises a doubt. Adding its gains to local time would have cost three segments whenever a user set it.

Real processes, 6 viewers, 22 segments, one run for each pause of 3, 8 and 20 s of the origin, the feed and one viewer: no
segment was listed late. A pause of 8 s cost a viewer at most two segments.

## Restarts

A viewer that was down for 20 s served 8 of 14 segments and reported none missed. It now saves its counts with the next
segment that lacks an outcome, and reports 6. Playout must not wait for a disk, so the record may lag. That is safe,
because it is one consistent snapshot: a segment that it omits is reported as missed.

Counting a segment as played at its release was not enough. A player reloads the playlist once per segment, so a kill often
loses one that was released and never listed. Restoring it after the restart would list it after its deadline, so the
record counts it as missed until a playlist has listed it.

## Playout beside the ledger

Segments were released by the trading round, so a 5 s ledger sync stopped playout for 5 s. Playout now has its own
goroutine. A second wait was less visible: the spool held a file's mutex during its sync, and the piece that completes a
chunk needs that mutex.

## Suspend

A viewer that was stopped for 135 s served 11 of 48 segments and reported none missed. The timeout that detects a closed player
ran on the clock that counts suspend, so it fired on waking and the counts started again. After 12 s, a segment that had been
released on time was first fetched 9 to 13 s past its deadline.

| Option | Result |
|---|---|
| Serve no segment for the first time after its deadline | VLC needs three segments to start, so it would never start |
| Withdraw what a silent player has not fetched | Every member who closes the player would report 30 missed segments |
| Detect the suspend, withdraw what has expired, and recount what was not fetched | Chosen: 12 served and 36 missed of 48; 19 and 14 of 33 |

Counting the timeout in timer ticks was not enough. In the simulated histories a sleeping device keeps its timers and loses only
its network and its player, as in some standby modes, and 3 of 50 seeds lost their counts. The timeout now also stands still while
nothing arrives.

## What only a lost machine knew

A killed feed's last segments were known only to the origin's memory. Announcing every chunk to every member would cost about
40 MB each time. The feed now signs the announcement with each chunk, and the origin stores it and passes it on only if the feed is
lost. The first design had the origin pass on a signed *end*. An origin that is merely cut off from the feed would then have ended
the stream for everybody.

A restarted origin now vouches for no chunk from before its first clock sample, which removes one of the two cases of stopped
clocks. The other cannot be removed: a machine can stop between any check and the release.

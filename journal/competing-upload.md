# Another upload in the household

## Problem

The [pacer](uplink-pacing.md) yields to any queue. Beside one cloud backup a member kept 13% of its link, missed its deadline, and named no cause.

## Design

| Option | Verdict |
|---|---|
| Stop pacing | Eight TCP flows against one take about eight ninths (calculated), and nothing would notice the end of the other upload |
| Send at the rate that the deadline needs | The least intrusive, but it leaves no reserve for the hours in which a laptop turns out to be off |
| Compete while the estimate is late | Competing makes the estimate timely again, so it oscillates |
| **Half of the link's former rate, if yielding could not meet the deadline** | Built. The condition does not depend on the current rate |

While the member competes, a link that has become slower looks like another upload. The finding therefore holds for a minute, and is made again only after the member has yielded.

That was not enough. In virtual time a link that fell to a quarter kept a queue of 8 s, because the member's own queue outlasted each pause, and so confirmed the finding.
Now the floor falls when the link delivers less than it, and the delay returns to its target. The status can still name another upload for a minute or two after such a fall, so it says "probably".

## An upload that began first

That left a member beside an earlier backup at 630 kbit/s. The queue is then part of every base delay, and the first capacity is the member's own small share. Only the round trips show it, as they would a satellite link.

| Attempt | Real members' rate | Why |
|---|---|---|
| Probe in steps of 3 s for the link's rate, and take half of it | 799 kbit/s | It worked in virtual time. But at a round trip of 1 s the swaps, not the pacer, limit the rate, so each probe ended early |
| The same, then send what the deadline needs, and seek partners for that | 1,119 kbit/s | Three of eight members ever passed a probe |
| **Send what the deadline needs, until that adds a queue** | 2,259 kbit/s | Sending more is harmless for as long as no queue comes of it, so the proof is needed for stopping |

The first is in the commit "Probe for the link's rate if another upload began first". Without the link's rate a member can take over half, and matched rescue sees the floor as idle uplink while the partners are still being found: that run took 1.68 origin copies instead of 1.08.
The status names the cause only once competing has gained something.

## Result

30 real members at 5 Mbit/s; in 8 homes one CUBIC upload shares a router queue of 1 s. Mean over the last minute, one run each on a busy machine.

| Build | Members' rate | Other upload | Cause in the status |
|---|---|---|---|
| Before | 655 kbit/s | 4.1 Mbit/s | None |
| With the floor, two runs | 2,150 and 1,906 kbit/s | 2.5 and 2.9 Mbit/s | Most |
| Long round trips also renew the finding, since base delays absorb a lasting queue | 2,447 kbit/s | 2.2 Mbit/s | Yes |

In virtual time the member has 54-57% with queues of 0.3 and 1 s, and 18% if its deadline needs little. A stream's viewer without a pack still yields.

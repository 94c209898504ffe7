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

## Result

30 real members at 5 Mbit/s; in 8 homes one CUBIC upload shares a router queue of 1 s. Mean over the last minute, one run each on a busy machine.

| Build | Members' rate | Other upload | Cause in the status |
|---|---|---|---|
| Before | 655 kbit/s | 4.1 Mbit/s | None |
| With the floor | 2,150 kbit/s | 2.5 Mbit/s | All 8 |

In virtual time the member has 50-53% with queues of 0.3 and 1 s, and 18% if its deadline needs little. A stream's viewer without a pack still yields.

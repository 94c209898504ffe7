# Who may release a key at its time

## The problem

A released key cannot be recalled, and one server decided alone: by [its own clock](bugs/fast-clock-releases-embargo.md), and [without knowing](bugs/partition-hides-hold.md) whether it had heard of every hold.
A late release can be ended by a command, so every tie goes to waiting. The options were compared by reading, and only the chosen ones were [run](#results).

## Clocks

| Option | Result |
|---|---|
| Distrust a clock that has stepped | Misses a clock that was wrong from the boot, and a correct step by NTP looks the same. A step only costs the minute of a restart |
| Every server must agree | One slow clock among many delays the premiere |
| A majority of the processes | An origin and a coordinator on one machine outvote the other machine |
| A majority of the host names | **Chosen.** With two hosts the slower decides |

A reading is kept against the time since boot. So it survives a step of this server's clock and the other's silence, and a jump during a partition is caught too.
A lone server, and one that has reached no other since its start, still has only its own clock.

The first version allowed every clock 3 s, so a server that was hours ahead released 1.6 s early. The tolerance now applies only to a clock that agrees with this one.

## Holds

| Option | Result |
|---|---|
| Wait only if the silence began less than a minute ago | A hold from the last second of a long partition is hidden for less than a minute too |
| Wait for every server | One dead server cancels the release |
| Wait for every server, for up to a minute from the time | **Chosen** |

The regular polls alone were not enough: one can wait 20 s for a dead server, and their interval grows with a small budget. The server therefore asks by itself when the key is due, and again at the end of the minute.
The minute begins when the clocks agree, so a clock that was ahead and is corrected leaves no evidence behind that would count at the real time.

## Results

Real processes in network namespaces, two servers with only their keys and one member, one run each:

| Fault | 0.5.0 | Now |
|---|---|---|
| None | The film opens 0.0 s after the time | 0.2 s after it |
| One clock jumps 3 h ahead | At once, here 146 s early | 0.1 s after the true time |
| One server is cut off from before a hold until 55 s after the former time | It opens 1 s after the partition ends | It stays closed |

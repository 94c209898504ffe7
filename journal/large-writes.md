# Large writes to every member

## Problem

After a correction, all members ask for the same patch within seconds. The limiter served their writes in turns, so each held two buffers until the last was sent:
[32-38 GB](bugs/waiting-patches-exhaust-memory.md) for 120,000, and [all timed out together](bugs/patches-time-out-together.md).

## Options

Only the last two were built; the others were rejected by calculation.

| Option | Result |
|---|---|
| A semaphore of N transfers or bytes | The right N is the budget times a transfer's duration, which the members' round trips decide: about 200 at 20 MB/s, and 2 at 170 kB/s. Too few leave the budget unused, and one slow member holds a slot; too many end together again |
| Stream each patch from the shared bytes | It still holds a TLS record of 16 KiB for each member, or 2 GB, and all end together |
| A longer timeout | It must cover the smallest share and a live stream, and is then also how long a frozen origin stalls every member |
| **Start a write only while no started one waits for tokens** | The number of transfers follows the round trips by itself. 128 MiB bound those that slow readers delay |
| **State the time of a member's turn** | The queue alone still holds a connection and a descriptor for each member, beside the one at the coordinator. With stated times, about 800 of 120,000 wait on a connection for a patch of 90 kB |

Patches do not simply follow pieces: a member cannot trade without its patch, and a saturated origin always has a piece waiting. They do not precede pieces either, since
a newcomer would wait for all of them. They get three bytes for each byte of a piece. A patch under 4 KiB is a control message: it costs about as much as its handshake, which is wasted if it waits too long.

## Result

Real processes: the reproductions with 300 members and 80 kB, and with 200 members and 89 kB, pass. Simulated, the heap grows by under 2 MB plus 10 kB for each of 50 and of 200 members, against 307 kB for each before, the members' side included.

9,000 emulated members, all registered, asked a real `serve` with 3 MB/s for a patch of 88 kB within 3 s (one run). All got it, and all stayed registered. The server's anonymous memory went from 250 to at most 258 MB,
the fullest window had 97.4% by the interface's counter, and a real newcomer had its first piece after 2.1 s.

The idle cost is separate: with ten packs and 12,000 emulated complete members, `serve` took 46 kB for each (one run), which extrapolates to 5.6 GB for 120,000.

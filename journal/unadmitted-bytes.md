# Bytes that the kernel sends without a write

## Problem

The limiter admitted writes, and charged everything else afterwards, within a headroom of 2% of a window and 1% of the total. That holds only while such bytes are few. Closes,
acknowledgements of a download and SYN-ACKs grow with the members or the pack, and reached 107%, 130% and 122%.

The rule is now: an action of the process that makes the kernel send waits for tokens, room is kept for what no process can pace, and the rest is read from the kernel.

## Options

| Bytes | Option | Result |
|---|---|---|
| Closes | Keep room for all of them in every window | By calculation 8% of the budget at the brief's size, for good. Rejected |
| | Pace them | Built. A close takes its tokens at once and sleeps, so it needs no queue and ignores a spent total, which has reserved it. It also pays the bucket for two resets of redials |
| A kill, or reports at one instant | Accept them as a limit | 4% of a window at the brief's size, so 102% |
| | Keep room for one segment on each connection | Built, for packs and patches only: the bound stalls writes for a moment in each window, which a live chunk must not meet. Its cap of 5% covers one connection for each 132 B/s of the budget |
| A download | Wait while the bucket is in debt | It would take every token before any write. Rejected |
| | Pay in advance, in the queue of patches | 102.2% with real processes: the kernel went on acknowledging into its autotuned buffers while reads waited |
| | The same with a receive buffer of 1.5% of a window | Built; the reproduction passes |
| SYN-ACKs | Cap them with `TCP_SYNCNT` | Not built. Each repeated SYN is answered too, so a cap lowers the bytes and still counts none |
| | `TCPSynRetrans` of the network namespace | Another program's connections would spend the total |
| | List the listener's requests with `sock_diag` | Built; it needs no capability. Each has its count of retransmissions. SYN cookies have no request, so the namespace's count is charged, but only while this listener's queue is half full |

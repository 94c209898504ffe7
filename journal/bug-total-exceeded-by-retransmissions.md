# Retransmissions exceeded the total

**Found by** the simulated history Live 8100790.

**Symptom.** The servers sent 101.1% of a total of 2.28 MB.

**Cause.** The first origin stopped at its ceiling with a window of unacknowledged data. The kernel then sent 312 kB again on one closed
connection. The headroom is 256 KiB for any amount of data in flight.

**Fix.** Each server leaves room for one retransmission of its unacknowledged data and of its reservation. Its share of half of the headroom pays
first, so a large total behaves as before. A reset at the close would miss the retransmissions just before it.

**Cost.** Under a small total, a server stops earlier (at 85% in that history), and may resume for the remainder. Repeated retransmissions of
the same data still rely on the headroom.

**Test.** `TestTotalCoversRetransmissionOfUnacknowledgedData`.

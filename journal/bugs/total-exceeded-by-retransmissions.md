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

**A second symptom.** On a loaded machine, `TestServerStopsAtTheTotalAndResumesWhenItIsRaised` failed in 6 of 16 runs (2 of 16 at bf0ac614; real processes):
the server reported a total of 3 MB as spent at 71-85%. The room for data that was merely in flight had taken the remainder, so it closed every connection,
and looked again only after 10 s. Wrong guess: that the test read the trace too early. The count was the same 4 s later.

Now a server whose remainder is only that room admits no write, keeps its sockets, and recomputes every 50 ms. It stops after 1 s without room, or as soon as
other packets take it 32 KiB past its ceiling. That test then passed 32 of 32 runs, at a load average of 36 against 47 before. `TestDataInFlightDoesNotStopAServerEarly` stopped at 50% before.

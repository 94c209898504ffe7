# A lone viewer at a small origin never played

- **Found by** a model that read the code of 0.5.0 and wrote none of it.
- **Symptom.** The only viewer played nothing if its first origin had under one copy, although the sum of the shares was accepted. So did a few viewers whose origins had under one copy together.
- **Cause.** A viewer was connected to one origin, and an origin seeds only its own viewers.
- **First fix.** A viewer of a small audience without partners moves to the largest share when too little arrives. That does not help if no origin has one copy.
- **Fix.** A viewer of a small audience at which too little arrives, and whose partners have no more, also takes the seeds of further origins, until their budgets amount to three copies.
  It sends them only probes and receipts, so the clock and the demands still have one origin, and no message is new. An origin that has three copies by the catalog causes no further connection, so a slow downlink gets no more traffic.
- **Test.** `TestFewViewersPlayFromOriginsWithUnderOneCopyEach`, with ten origins, and `TestLoneViewerLeavesAnOriginWithUnderOneCopy`.
- **Cost.** It misses about five segments first, because only a shortage that lasts tells this case from an outage (simulated).

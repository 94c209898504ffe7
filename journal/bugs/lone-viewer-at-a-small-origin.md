# A lone viewer at a small origin never played

- **Found by** a model that read the code of 0.5.0 and wrote none of it.
- **Symptom.** The only viewer played nothing if its first origin had under one copy, although the sum of the shares was accepted.
- **Cause.** It gets the whole stream from one origin.
- **Fix.** A viewer of a small audience without partners moves to the largest share when too little arrives. If no origin has one copy, or a few viewers all chose small ones, they still cannot play: that needs connections to several origins.
- **Test.** `TestLoneViewerLeavesAnOriginWithUnderOneCopy`, and `TestKnownIssueLoneViewerNeedsAnOriginWithOneCopy` for the rest.
- **Cost.** It misses about eight segments first.

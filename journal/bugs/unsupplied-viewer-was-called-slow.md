# A viewer without supply was told that it was slow

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Viewers without partners, or whose origin sent under one copy, were told that their download was too slow.
- **Cause.** A low rate of arrivals was taken for the capacity of the link.
- **Fix.** That message needs a partner that has announced a whole chunk which the viewer lacked. Otherwise the viewer states the rate and the lack of such a partner.
- **Test.** `TestViewerWithoutASuppliedPartnerIsNotToldThatItIsSlow`.
- **Cost.** A slow viewer that is the only one is no longer told the cause.

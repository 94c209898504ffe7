# A killed rehearsal added misses to the next broadcast

- **Found by** a model that tested the change in [segment-identity.md](segment-identity.md) and wrote none of the code.
- **Symptom.** Members who joined a broadcast 132 s after a killed rehearsal counted 33 misses.
- **Cause.** The position lasted ten minutes, but the origins end a stream after two.
- **Fix.** It expires two minutes after any feed last ran.
- **Cost.** A member who joins during a shorter downtime still counts all of it.
- **Test.** `TestNewStreamOwesNothingOnceTheOriginHasEndedALostOne`

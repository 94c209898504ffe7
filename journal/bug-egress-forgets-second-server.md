# Egress fell when `serve` restarted while another server was down

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** Without a total, it fell from 20.9 MB to 10.6 MB.
- **Cause.** The other servers' counts were only in memory.
- **Fix.** The dashboard's file keeps each, and their highest sum.
- **Limit.** After a server is removed or loses its count, the sum stays level until the counts pass it. Adding the former count would count a server twice whose address has changed.
- **Test.** `TestEgressOfASilentServerOutlastsARestart`

# Egress fell when `serve` restarted while another server was down

- **Found by** a model that tested the dashboard's answers and wrote none of the code.
- **Symptom.** Without a total, it fell from 20.9 MB to 10.6 MB.
- **Cause.** The other servers' counts were only in memory.
- **Fix.** The dashboard's file keeps the highest count of each server's account, which outlasts a change of address and not a lost disk.
- **Failed attempt.** Keeping the highest sum hid what a successor sent until it had passed its predecessor.
- **Test.** `TestEgressOfASilentServerOutlastsARestart`

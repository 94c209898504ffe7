# A hold with an unknown outcome was listed, but reached no server

A model that tested 0.5.0 and wrote none of the code found it. The bucket stored the entry of `release --hold` and then answered 5xx. The next listing said "held", and the server released the film at the former time.

**Cause:** only a successful signing command delivered, in cobra's `PostRunE`. Commands that read only pulled.

**Fix:** [one exchange at every contact](../log-delivery.md). A reader pushes what continues a server's copy, and a failed or interrupted command delivers what it has signed.

**Test:** `TestFailedCommandDeliversWhatItHasSigned`, `TestEveryCommandDeliversTheLogAndNamesTheOtherServers`, and the interrupted commands of `TestDeliveryHistories`.

**Cost:** `status` now contacts the servers, so a silent one delays it by 2 s. A killed command still delivers nothing until the next one, or an idle shop, runs.

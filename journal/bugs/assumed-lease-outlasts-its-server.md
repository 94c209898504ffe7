# After a reboot of the first origin, a removed server kept a part of the total

- **Found by** a model that tested the fix for a restored first origin and wrote none of it. That fix caused it.
- **Symptom.** The second server was stopped, the first rebooted, and the second was removed. 1.05 GB of a total of 4 GB stayed leased, also after `apply --spent`.
- **Cause.** A reboot equals a restored image, so the first origin assumes a full lease for each listed server until that reports. Only a message from that address ended it.
- **Fix.** `apply --spent` ends the assumed leases of the addresses that are no longer listed. The removal alone does not: a server that is cut off keeps running on a lease that the image has lost, and only the operator can know that it is off.
- **Cost.** One optional key in the account.
- **Test.** `TestStatementEndsTheAssumedLeasesOfRemovedServers`

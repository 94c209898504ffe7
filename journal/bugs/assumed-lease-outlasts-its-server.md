# After a reboot of the first origin, a removed server keeps a part of the total

Open.

- **Found by** a model that tested the fix for a restored first origin and wrote none of it. That fix causes it.
- **Symptom.** The second server is stopped, the first reboots, and the second is removed. 1.05 GB of a total of 4 GB stay leased, also after `apply --spent`.
- **Cause.** A reboot equals a restored image, so the first origin assumes a full lease for each listed server until that reports. Only a message from that address ends it.
- **Not tried.** A statement of the operator should end the assumed leases of servers that are no longer listed. The error is on the safe side, and a higher total works around it.
- **Test.** `TestKnownIssueAssumedLeaseOutlastsItsServer`

# A member that lacked only a taken-down film was late

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** One had quit before the takedown. Others had a queued pack without its file table when every file was taken down. In history 50400037 a member was replaced 0.7 s after the takedown of the only file, and its new invitation began without the table.
- **Cause.** A period without the pack did not say under which takedowns it was observed, and the dashboard extended it over any later terms. A correction that only withdraws files had the same effect.
- **Fix.** Such a period states the last catalog under which it was checked. An unchecked one shows a lack only if the terms have no takedown and no earlier version suffices, or if the member had fewer bytes than they require. An earlier version with every required file meets the terms.
- **Tests.** `TestOutcomeNeedsEvidence`, `TestLackIsObservedOnlyOnceTheFilesAreKnown`, `TestVerdictIsNeverWrongUnderFaults/50400037`. The histories now judge by the disks alone.
- **Cost.** Up to 16 bytes for each period. A member of 0.5.0 checks nothing, so after a takedown it can be unknown instead of late.

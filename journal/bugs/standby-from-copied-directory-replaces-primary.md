# A standby from a copied directory replaced the primary

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** A standby ran from a copy of the primary's directory, made on air, and took over within 4 s.
- **Cause.** The copied sequence file was ahead of the primary's epoch, which looked like a run of the standby's that the origins had lost.
- **Fix.** The file names its run's epoch, and the standby compares that.
- **Cost.** Version 3 of the file.
- **Test.** `TestStandbyWithACopyOfThePrimarysStateStandsBy`

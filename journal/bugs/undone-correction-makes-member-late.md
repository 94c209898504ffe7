# A member with every file was late after an undone correction

- **Found by** a model that tested the fixes of the verdict and wrote none of the code.
- **Symptom.** It quit while it fetched a mistaken film, and the earlier files were then published again.
- **Cause.** The new rule about too few bytes took the progress of the mistaken version, which omits the replaced film that was still on disk.
- **Fix.** Progress counts only for the first version that can have given a member every required file. That version is found from the union of all earlier ones, since a member can hold files of several.
- **Tests.** `TestRequirementCoversFilesThatAMemberKeeps`
- **Cost.** None.

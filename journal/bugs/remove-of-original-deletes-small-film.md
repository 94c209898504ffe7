# Removing a full film deleted its small one for good

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A member with Always removed the full films that did not fit. All small films were deleted, and Get brought none back.
- **Cause.** A preference that followed from the original was stored as the member's own rule, and never undone.
- **Fix.** It is derived anew and stored apart, and a finished small film stays until its original is ready ([derived preferences](../derived-preferences.md)).
- **Test.** `TestSmallFileFollowsItsOriginal`, `TestDerivedRemovalEndsWithItsCauseAndItsContents`
- **Cost.** A member that wants neither form removes both. Rules that 0.5.0 derived stay the member's own until Get.

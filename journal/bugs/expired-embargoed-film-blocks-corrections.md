# An expired film blocked the corrections of another pack

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** A released film was also published in a second pack before its first expired. `publish` of the second was then refused.
- **Cause.** Replanning took only the plain digest out of the scheduled takedown, and the check also refused unchanged files.
- **Fix.** Replanning removes every form ([one account](takedown-of-both-paths-leaves-clear-copy.md)), and only new files are checked.
- **Test.** `TestExpirySparesEveryFormOfContentsThatArePublishedElsewhere`

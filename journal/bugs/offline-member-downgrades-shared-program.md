# An offline member downgraded a shared program

- **Found by** a model that tested the probation and wrote none of the code. 0.5.0 has no probation.
- **Symptom.** Two members share a program, and one has no server. It followed the other's update, and 3 minutes later renamed the former build over the one that the other had proved.
- **Cause.** Each process judged the build by its own contact alone.
- **Fix.** The first contact is recorded beside the program, and ends the wait of every member. The absence of `former-VERSION` could not serve as that record: a full disk, Windows and a rollback also leave none.
- **Test.** `TestOfflineMemberKeepsOnlyTheBuildWithWhichAnotherHasHadACoordinator`.
- **Cost.** One small file. A crash of either member within 5 minutes still rolls the program back.

# The dashboard omitted the egress from before a move

- **Found by** a model that tested the servers' fixes and wrote none of the code.
- **Symptom.** Without a total, the dashboard showed 10.8 of 21.6 MB after the operator directory had moved.
- **Cause.** It added only accounts that had answered a poll, and not [the server's former one](first-total-after-move-omits-count.md).
- **Fix.** It also adds the counts that the server's account has recorded.
- **Test.** `TestEgressIncludesTheAccountOfAMovedDirectory`

# A correction stopped trading while every origin was down

- **Found by** a model that tested the core and wrote none of the code.
- **Symptom.** A coordinator announced a correction while the only origin was down. Members traded nothing of that pack until it returned. They lost nothing.
- **Cause.** Only the new file table shows which pieces a correction keeps, and only an origin supplied it.
- **Rejected.** Trading the former version meanwhile would spread the files that the correction withdraws or puts under embargo, which the members cannot yet identify.
- **Fix.** Every server has the tables in its change log. A member that has lost every origin and lacks the table asks a coordinator for a patch without files.
  A replaced film of 3.4 GB changes 420 kB of hashes, far above the usual 90 kB, so this patch may take up to one copy for the whole audience.
  With 120,000 members and 48 GB that is 400 kB: a larger change still waits for an origin there.
- **Test.** `TestTradingGoesOnAfterACorrectionDuringAnOutageOfEveryOrigin`, formerly an expected failure. The last member finished 79 to 92 simulated seconds after the outage, and now 4 to 7 s (12 seeds). Its uplinks are 60 kB/s instead of 25, at which
  the members stalled each other at the start and two of them never had the first table.
- **Review,** by a model that wrote none of this. The replacement is weaker than the plan that it replaced: on that plan 7 of 60 runs still need 30 s or more after the outage. In the one examined, two members never asked for a patch.
  A patch needs the former table, and so does the reuse of stored pieces, so such a member starts the new version empty. With 20 real members that all had the table, trading went on to 91% with both servers down, also across restarts.
- **A member without the former table** first stayed empty until an origin returned. A threefold stall timeout before a session's first piece, while a rate is unknown, left 2 of 60 slow runs, but keeps a free rider three
  times as long, and was dropped. The guess was that a server must send the former table, which would show every member the names in a withdrawn version. But the new table has the hash of each piece. So the member
  asks for that one whole, and looks up the pieces of its spool. `TestMemberWithoutTheFormerTableTradesDuringAnOutage`, formerly an expected failure, checks that.
  With its three or so pieces the member then went on trading during the outage in 19 of 24 runs, typically to 650 of 770 pieces. In the one other run that was examined, the origin had sent them again and a partner refused it after a stall. The test then asserted no swap, which hid [another bug](newcomer-runs-out-of-pieces-to-give.md).
  The limit on the patch stays, so in an audience of over 8,192 such a member still waits, like one that arrives during the outage.

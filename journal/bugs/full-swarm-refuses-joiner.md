# A tenth member among nine hardly traded

- **Symptom.** Nine real members with 5 Mbit/s held 45% of 130 MB when a tenth joined. After 35 s it held 5% in three runs, where its link allowed 15%. Its first swap came after 8 s or more.
- **Causes**, from its log:
  1. Five of the nine refused it every time. They had their eight slots full of each other, and a member with a full uplink replaces nobody.
  2. Its first piece was the file table, because the origin's cycle of first pieces began there. Every partner had that, so the other four sessions idled until it counted as starved.
- **Fix.** A member whose dials are mostly refused says so, and a full member then drops its slowest partner for it, at most once in an idle interval. A joiner's first piece is not from the table.
- **Rejected.** Spare slots only move the problem to a swarm of eleven. Admitting whoever dials a second time needs no claim, but that is 30 s later in a job of hours.
- **Result.** It held 7%, 12% and 13%, with 7 or 8 partners. In `systemsim` the first swap comes after 0.2-0.9 s instead of 1.5-1.7 s.
- **Tests.** `TestFullSetDropsItsSlowestPartnerOnceInAnIdleInterval`, `TestJoinerOfATradingSwarmGetsNoPieceOfTheFileTable`, `TestTenthMemberTradesWithinTenSeconds`

# Rare unknowns and wrong checks in the verdict histories

Found by sweeps of new seeds (simulated). 13 of the first 1,189 histories without faults failed. [Replaced invitations](replacement-splits-a-history.md) caused half of that.

| Seed | Cause | Fix | Test |
|---|---|---|---|
| 3142 | Only an empty file was still required, and zero bytes counted as no requirement | The files are counted | "only an empty file is left" in `TestOutcomeNeedsEvidence` |
| 3302 | A stopped member returned after a cancellation, and had restored the file before it first observed a lack | A cancellation begins a lack, as a correction does | `TestCancellationBeginsALackWhileTheStoreOpens` |
| 6591 | A member that waited for its patch did not state that it lacked the file table | It does | `TestMemberThatAwaitsItsPatchLacksTheFileTable` |
| 3094, with restarts | A coordinator was killed between claiming its first start and saving its first file, so every unused invitation stayed unknown | A marker keeps the claim until the file is saved | `TestKillDuringTheFirstSaveLeavesTheNextStartTheFirst` |
| 3698, 3806 | The check took a file for taken down if the command might have listed it | It reads the signed digests | The history |
| 2051, with two dashboards | `publish` waited for a server until after that pack's deadline, so the check had no sample | Sampling starts with the publication | The history |
| 3575 | A member first joined after a withdrawal and the deadline, and a further takedown preceded its check. A second model noticed that it would be late had it never joined | A first period without the file table at the deadline is late | "first joins after a withdrawal" in `TestOutcomeNeedsEvidence` |
| 3870 | The member was stopped from before files were dropped until the terms had changed again, or while its partial status was out of date. No record can show which files it lacked at the deadline | The check accepts "unknown" for that member | The history |

For the last row a lack could name a few of its missing files. That was not built: it adds up to 29 bytes to each period, and still decides nothing if those files are the dropped ones.

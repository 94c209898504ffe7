# The handover began too late in a small swarm

- **Found by** CI: `TestSlowMembersCompleteWithoutTheOrigin` failed once, with nearly all slow members incomplete.
- **Cause.** With 3 fast and 15 slow members, the [handover](../lost-origin.md) began when the fastest held 60%, after 10 to 13 s, and the test's origin is lost at 14 s.
  That had sufficed because the fast members got only about 50 of the 258 pieces of the first copy, though their weights ask for more. They now get about 110, so after 8 s
  about 59 pieces have no slow holder, instead of 17. The change lies in the three commits up to "Start a coordinator's wait for links after it has loaded its records".
  The likely one is "Let a lending coordinator borrow at once when a crowd arrives", which was not run alone.
- **Wrong guesses.** The confirmation of rare pieces does not run among 18 members. Switching off six changes to the picker and the partners left the count near 55.
- **Fix.** Where slow members are too few to trade for every piece, the handover begins at 40%. Swaps spread only 3 or 4 of those pieces a second, so waiting saved little.
  At 50%, a quarter of the runs still had over 20 such pieces after 11 s.
- **Cost.** In this swarm the origin sends 1.33 copies in the first 16 s (28 runs), instead of 1.24 (3 runs), or 1.13 before those commits (3 runs). The rule applies only where one sample reaches most members.
- **Test.** `TestHandoverToFewSlowMembersStartsBeforeHalfOfThePack`

Runs in which over three members stayed incomplete (the product's code in virtual time, seed 1):

| Origin | Before those commits | After them | With the fix |
|---|---|---|---|
| Offline at 14 s | 0 of 51 | 3 of 111 | 0 of 188 |
| Killed at 11 s | 1 of 48 | 11 of 48 | 0 of 48 |

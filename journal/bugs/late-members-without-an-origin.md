# Late or slow members never finish once the origin is lost

Open.

- **Found by** two models that tested 0.5.0 and wrote none of the code.
- **Symptom.** Four of twelve real members join when the others hold 70%. The origin is killed after the first completion, and the four stop at 44 to 61%. Three slow members among nine fast ones stop at 46 to 63%.
  The manual said that the others finish among themselves if one member was complete before.
- **Cause.** Each swap uses up one of the giver's missing pieces. Once the early members are nearly complete, the late ones can get only the few pieces that those still lack, so they must already hold a copy together.
  The origin's [handover](../lost-origin.md) gives each at most a tenth of the pack.
- **What no program can do.** Members that join just before the first completion hold nearly nothing, and get nearly nothing by swaps. The three slow members could upload 5.4 MB while the fast ones traded,
  and get 2.9 MB free, of 9.6 MB. So the manual's sentence was wrong for any program under the trade rule, and now states the condition.
- **What could be done.** The four late members received about 1.6 copies together, so that run was feasible.

## The attempt

The product's code in virtual time: eight members, four more after 20 s, and the origin lost at 31 s, as the first ones finish. Six seeds; the figure is what the late members hold of 258 pieces when trading ends.

| Change | Pieces held | Runs in which at most one member is left |
|---|---|---|
| None | 140-200 | 0 |
| Members always act as in an outage: they announce what their slow partners retain, take the other pieces first, and keep swaps | 151-187 | 0 |
| The reserve is for any partner, up to half of the pack and a whole job's time | 140-187 | 0 |
| The handover ignores a member's free tenth | 241-258 | 1 |

The wrong guess was that the late members choose badly, and take the same pieces. Knowing each other's pieces gained nothing, so in this plan their uplinks are the limit: in 11 s they can buy about one and a half copies at best, less their start.
The reserve acts only after the loss, when the early members have no swaps left to keep. Only the origin's gift helps. It still leaves them a few pieces short, and four free riders that pose as late members would get
more than their fifth. None of the three was kept.

Left to try: early members that wait for late ones while the origin lives, which costs every healthy swarm time; and parity, which would close the gap of the last row.

- **Test.** `TestKnownIssueLateMembersLackPiecesWithoutTheOrigin`

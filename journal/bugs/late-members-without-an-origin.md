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

## The second attempt

That explanation was wrong too. The late members had received 1.45 copies, but only 0.7 were distinct: they took the pieces that were rarest among the early members, and so all took the same ones within a second.
A quarter of their pieces came from each other, and they were often not each other's partners. The same plan, but with the origin lost at the first completion; six or twelve seeds:

| Change, while the origin lives | Pieces that the late members hold together | Runs in which at most one member is left | First completion |
|---|---|---|---|
| None | 159-189 | 0 of 6 | 29-30 s |
| They act as in an outage, and choose at random among the endangered pieces | 187-206 | 0 of 6 | 30 s |
| That with a perfect division of the pieces, which no member can know, and no swaps among the late | 180-228 | 0 of 6 | 29-30 s |
| Random choice, and early members keep swaps for them for a quarter of their own time | 212-252 | 0 of 6 | 31-33 s |
| The same without a limit on that wait | 252-258 | 4 of 6 | 34-38 s |
| The same with the perfect division | 258 | 5 of 6 | 35-38 s |
| The handover ignores the free tenth, and nobody waits | 193-258 | 2 of 6 | 29-30 s |
| **The origin asks for the wait,** when its sample shows a quarter of the swarm that lacks more than it may give and can swap for that soon | 211-258 | 2 of 12 | 30-36 s |
| That, and members go on waiting for a stall timeout after a late partner has left, with three swaps for each piece | 218-258 | 3 of 12 | 30-37 s |

So the case can be solved, by early members that wait for as long as the late ones need. But they cannot do that unasked: in a large swarm, every newcomer would hold up its partners until it had the whole pack.
Only the origin knows when a wait helps. Its request comes one to five seconds after the late members, of the eleven that there are, and an early member without a late partner completes as before.
Making that one wait too would let members that only pose as late delay a swarm without delivering anything.

That design delays the early members of every such swarm by up to a quarter, although nearly all keep their origin, and still fails in most runs. A failed run is then worse than before, because a random 5% that is missing leaves no film whole.
It was withdrawn. Its code is in the commit "Try a handover by swaps at the origin's request".

The random choice and the longer wait cost nothing if they apply only without an origin. With the origin lost at 23 s and the late members there since 16 s, they raised the pieces of the late members from about 190 to 230, and completed them in 0 of 16 runs,
as before. They lost a piece as often in [the other case](../lost-origin.md#two-hops-of-knowledge), 6 of 32 runs against 5, and were not kept either.

Left to try: parity, which would close the last few percent, and so make the wait of a quarter sufficient.

## What can be promised

Without an origin, members go on until no two of them have a piece for each other. None reports a pack as complete that it lacks, and all finish once an origin is back.
They finish without one only if those that still download hold a copy together.

For members that arrive late enough, no program can arrange that. Each swap uses up one of the giver's missing pieces, so all that the late members can ever get by swaps is what the others lack when they arrive.
The rest must come from the origin before it is lost, as a tenth of the pack each or for an equal upload. If those sum to under a copy, some piece reaches none of them.

- **Tests.** `TestLateMembersTradeAllThatTheyCanWithoutTheOrigin` checks the promise, `TestLimitMembersThatArriveAsTheOthersFinishNeedTheOrigin` the limit, and `TestKnownIssueLateMembersLackPiecesWithoutTheOrigin` the feasible case.
  `scripts/known_issues/late_members_lack_pieces_without_the_origin.py` runs that on real processes, where the late members reached 64 to 67%. It replaces the testers' two scripts, which expected them to finish.

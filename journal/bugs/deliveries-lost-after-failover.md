# A liar gets uneven swaps after it has changed coordinators

- **Found by** the histories `TestFalseNeedHistories` 801739 and 804599, in which a member with false hours got two extra pieces.
- **Cause.** Reports of deliveries went to the partner's first choice of coordinator. That one crashed, the liar moved to the other and stayed
  there, and the restarted one kept the reports of its own members. The liar's coordinator saw only part of its swaps, 169 of 320 pieces a few
  seconds before the end, and took it for slow.
- **Fix.** A coordinator without the partner's session passes the entry to the next in the partner's ranking.
- **Cost.** The entries about an offline member visit every coordinator.
- **Test.** `TestDeliveriesReachAMemberThatHasFailedOver`. The two seeds no longer replay the failure even without the fix,
  because other changes have shifted their timing.

## What liars and free riders still get

Both figures that looked like excesses are within the stated bounds.

| Figure | Bound |
|---|---|
| Liars take 58% of assist ([false-need.md](../false-need.md#assist)) | The eighth applies to claims without a ticket. These liars had tickets: they would just have finished, and their silence made them look short. Each still gets at most a tenth of the pack |
| A free rider gets 19% of the pack from the origin in `homes-100-misbehaving`, and 26-28% in simulation | It is rescue beyond the share, which all such members divide: 1/32 of the budget, and 1/n of it among n < 32 active members. The last honest members leave a dozen cheaters behind |

# The acknowledgements of probes exceeded the total

- **Found by** a model that reran the case of [the 101.7%](redials-exceed-total.md) at a load average of 230, and got 101.7% again: 6,000 emulated members register under a total of 25 MB.
- **Reproduced** with a real `serve`. Pausing it for 1 s in every 1.1 s near the end gave 102.0%, 103.3% and 109.4%. Delaying each sync by 1 s gave 103.7%.
- **Wrong guess.** The earlier fix blamed repeated SYN-ACKs and resets. Counted by their flags, 86% of the server's packets were bare acknowledgements, nearly all of the members' rate probes.
- **Cause.** The allowance stops only writes. Two things let the kernel go on:
  1. A coordinator invites up to 1 MiB of padding from each member, and nothing reserved its acknowledgements. A server that is starved of processor time reads its counters late, and ten whole probes use up the headroom of 250 kB.
  2. The stop was published only after the count had been synced, and each role kept its listener until it had saved its own state. So a slow disk kept the ports open.
- **Fix.** Writes leave room for every invited probe, and no probe is invited beyond half of what is left; such a member measures its rate by trading. A stop is published before the sync, or during one as soon as the count passes its end. The listeners close first.
- **Tried.** Counting that room like the closes of connections. The server then stopped at 90%, resumed when the probes had ended, and sent 14,000 resets in between.
- **Result.** 12 such runs, with pauses of 0.5 or 1 s or with slow syncs, ended at 91.6 to 97.0%.
- **Cost.** Without a fault this case ends at 97.1% instead of 98.5% (two runs each). The room is 26 kB for each running probe, whatever the total.
- **Limit.** A [frozen process](../../docs/manual/limits.md) still cannot stop its kernel, which also acknowledges what members send uninvited and fills the listen backlog.
- **Tests.** `TestTotalCoversTheAcknowledgementsOfInvitedInput`, `TestCoordinatorInvitesOnlyTheProbesThatTheTotalCovers`, `TestServerStopsAtTheTotalWhileItsDiskIsSlow`, `TestStoppingServerAcceptsNothingBeforeItsRolesHaveEnded`

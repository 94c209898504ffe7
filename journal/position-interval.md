# How soon a coordinator knows a ledger's position

## Problem

A coordinator proves a rollback by the last position that the member has reported. Swaps after that report can be rolled back unnoticed, if a reboot also hides the marker; that is part of
[the exception to the pair bound](../docs/design/protocol.md#the-exception-to-the-pair-bound). Commit 1c5db1ac made a large audience's first reports less frequent. Three of 125 entry histories then failed,
and 30352520 widened the check from 2 s to the position interval, without a review. The question was whether the 2 s can come back.

## Cost

Calculated. A position costs the servers one acknowledgement of 80 bytes, whatever its size, since TCP acknowledges it.

| Audience | Budget for each member | A position every 2 s | The former schedule's extra reports |
|---|---|---|---|
| 120,000 at 20 MB/s, as in the entry histories | 167 B/s | 24% of the budget, for good | 19 in a session's first 154 s, or 1.5 kB for each registration |
| 1,200,000 at 20 MB/s | 17 B/s | 240% | 29 in the first 8 minutes, or 2.3 kB, which is 140 s of the member's budget |

The former schedule was 2 s only in a session's first 16 s, and grew to a minute after 8 minutes. So the check had held because a history is short, and never for the other 36 hours.

## Options

| Option | Result |
|---|---|
| Every 2 s | The budget cannot pay at the larger size, and at the festival's a quarter of it would buy only a narrower exception |
| The former schedule | It covers 0.1% of a 36-hour session, and its cost falls on a mass registration, which is when the budget is short and which 1c5db1ac had relieved |
| Positions over UDP, without an answer | No egress, but nothing for members without UDP, and a new authenticated channel |
| **Keep the schedule, and make the check exact** | Chosen |

## The check

The widened check was wider than the product needs: it allowed the position interval, which is about 95 s in an entry plan and grows to an hour. But each report carries the position, and a trading member reports at least once a minute.
The check now allows the lower of the position interval and the member's report interval, which is 19 s in an entry plan ([review](reviewed-test-changes.md)). A small audience still has 2 s.

## Write-offs

A second excuse had no bound: after a clock step or any change of its groups, even an addition, a member could lose any owed piece for the rest of a history. It now covers only a pair whose last two swaps include
a superseded version, after the step, or the group's pack, after a removal.

# First films

## Problem

A film that a member put first took 1.9 to 6.5 times as long as its link needs, and a late joiner's first film 2.5 to 3.4 times (5 to 7 at bf0ac614).
The preference applied only within what each partner offered. A member downloads no faster than it uploads, so every swap with a partner
that lacked the film took its place. The slowest cases waited half a minute for five pieces whose only holder had no free slot.

## Method

Real processes on four shared cores: 24 members limited to 40 Mbit/s, and 20 films of 50 MB. Four members ask during the origin's first copy,
four after it, and four join then. Figures are times divided by the missing bytes at the nominal rate, lowest and highest of a group, in one run each.
The limit counts headers, so 1.085 is the floor.

## Steps

Each row adds to the one above.

| | Early request | Later request | Late joiner |
|---|---|---|---|
| Before | 1.89-4.91 | 2.34-6.45 | 2.54-3.36 |
| Other swaps only fill an idle uplink; both ends expedite a supplier's session; a search with two slots; the origin seeds the film next, to everybody; a late joiner chooses one film; the preference is polled every 100 ms instead of 2 s | 1.38-4.06 | 1.51 to over 3 | 1.44-1.48 |
| Full members admit searching guests; shorter rounds and more backlog for waiting pairs; the first pieces count as urgent | 1.34-1.44 | 1.46-1.60 | 1.31-1.40 |
| The search goes on until every piece is offered; the limit on other swaps applies before the first supplier | 1.25-1.33 | 1.37-1.60 | 1.28-**2.68** |
| A late joiner counts partners with three quarters of a film, and may choose anew until half | 1.23-1.37 | 1.40-1.48 | 1.42-1.49 |

- **A wrong guess** was that a full uplink needs no search. The film's last 30 pieces then came from three holders that were found last, at half the rate.
- **Whole holders** were the wrong count. Most members hold 95% of several films, so one late joiner saw too few, and kept a film that it had drawn at random.
- **A late joiner cannot pay with the film**, which its holders have. Each piece of another file buys one piece from each holder, so k holders cost 1/k more swaps.
  That is why it takes the film with the most holders, and why its other swaps fetch what the suppliers lack.

`scripts/benchmark.py first_film` asks for four different films each time. Median and highest of four members. [results.md](../docs/results.md#first-films) has three alternating runs, and [another page](fast-member-stretch.md) the cost in stretch. One run each:

| Films | Early request | Later request | Late joiner |
|---|---|---|---|
| 20 of 50 MB | 1.35, 1.67 | 1.42, 1.50 | 1.39, 1.52 |
| 10 of 200 MB | 1.24, 1.35 | 1.22, 1.28 | 1.23, 1.24 |

## What remains

The traces of a later request show 191 pieces of the film, at 17.6 swaps a second, and about 75 others:

- 45 to 50 swaps were agreed before the request, three with each of 16 partners. A pair's log is sent in order, and both ledgers have recorded it. That is 2.7 s for a film of any size.
- 25 to 30 serve the other three requesters and the late joiners, for whom this member is the only holder of ten pieces each. Refusing them would only move the delay.

## Not built

- **Matching by holdings at the coordinator.** It would need every member's files in its reports, which are paid egress, and would not work in an outage.
  A probe costs one handshake and a bitmap, and the existing connection tokens and introduction interval bound it. With 14 films and random orders, one member in 14 begins with each.
- **A larger part of the first copy for the requester.** The film would then exist on one member only, and a false claim would earn bytes.
- The fluid simulator does not model urgent pieces.

## Independent test

Real programs at 992ad9e2 on loopback: 12 members (24 where marked) at 2 MB/s, 12 films of 2 or 3 MB, and pieces of 32 KiB. In each case every member got the right bytes of
all that it had not skipped or lost to a takedown. `pollen-lab audit` found no violation in the members' traces; it had no counters of the origin, so the budget was not checked.

- Everybody asks for the same film before anybody holds it, or for a different one (2, 12 and 24 members).
- The film is then skipped or removed (24), corrected, or taken down, with two late joiners. Four members change their choices at random for 12 s.
- An embargoed film cannot be named before its release, and no member has it; all ask for it afterwards (24).
- Eight kills of requesters, four members stopped for 25 s, and a server that is killed for 20 s.
- In Chromium: pause, resume and fullscreen by scripted clicks. A killed `--rehearsal` and a real broadcast on one encoder had separate counts, with no miss, also across a pause.

**First films made the loss of the origin worse.** No wrong byte results, but members wait for the origin's return.

- Real, with the server killed when a member holds 70%: the last member stayed incomplete in 12 of 19 runs, by 2 to 24 of 1,106 pieces.
  Without `files first` that was 2 of 18 runs, by 2 pieces. A member with a file that it had put first never took the pieces of leaving partners first, which is the likely cause. It [now does](lost-origin.md#two-hops-of-knowledge).
  With 12 real members, somebody stayed incomplete in 6 of 10 runs before that change, in 3 of 10 after it, and in 2 of 10 without `files first`. Those are the last members of any swarm without an origin.
- Simulated, `buildOutagePlan(12)` with uplinks of 100 kB/s, a `FileChoice` with `PutsFilesFirst` for each member at 3 s, and a crash of the origin at 14 s:
  **all 12 stayed incomplete** in 6 of 13 runs of seed 2, and in none of nine other seeds. One or two pieces had a `PieceGranted` up to 130 ms before the choice, and no `PieceHeld` anywhere until the origin returned;
  the others were held by 4.5 s. A `FileChoice` can also stop the member or fill its disk, so the likely cause is a piece lost between its receipt and its commit, which the origin
  did not assign again within 10 s. That would be independent of urgent pieces.

  The cause was then found by reading. A member reports the granted pieces that await their sync as held, and one that a full disk had withdrawn stayed in that set until the process ended.
  So every sample showed a holder (`TestGrantedPieceThatTheStoreWithdrawsIsNotReportedToTheOrigin`). The plan itself no longer failed in 16 runs before the fix.

The timing in 5b2cd4e4 showed no fault on reading. `pollen forecast` does not apply that commit's larger pieces to an unpublished pack.

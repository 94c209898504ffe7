# Independent check of all features together

A language model that had written none of the code listed what the README and the manual [promise](../docs/testing/promises.md), and checked it before 0.5.0.
It then wrote the fixes below, which nobody else has reviewed. All runs shared one machine of 32 cores at a load average of 40 to 1,200, so no time here measures speed.

The [previous check](independent-check-of-scale-and-playing.md) ran on loopback and one disk, and omitted NAT, power, full disks, other screens, the ceremony and the shop.

## Method

| Need | Options | Choice |
|---|---|---|
| A loss of power | SIGKILL keeps the page cache. A FUSE file system is a model of a disk, which the histories already have | ext4 on a loop device, shut down with `EXT4_GOING_FLAGS_NOLOGFLUSH`. A build without syncs failed its first run: a server had a log entry that the operator directory had lost |
| Right answers of the shop | A linearizability checker | Each client owns its addresses and repeats a request until it is answered, so every answer is determined |
| An upgrade | The old state under the new program | Also three losses of power in each machine's first 0.5 s, while the migrations run |

## Simulated histories

10,000 new histories of 25 kinds ran on 0dcbe234, with seeds from 40000001. **14 failed**, in ten ways. Pack seed 308, once reported at 1.0004 times the budget, reached 0.991.
Each row's first seed was traced. The others were assigned by their symptom, and pass with the fix.

| Seeds | Cause | Result |
|---|---|---|
| Edition 41500047 after the next row's fix, 41500251, 41500364, Library 41400251 | **A loss.** Small films were paired with originals by name, also while the edition was suspended or listed its previous version. When a correction gave a name to another film, the member deleted a small film whose original it lacked, and never fetched it again | Fixed. A first attempt compared only the catalog's roots, and its test still failed: a store lists its previous version until the new table arrives |
| Edition 41500047 | **A wrong answer.** "Held" outlasted an edition that was closed, and was shown for its next version | Fixed |
| Pack 40001456 | **A wrong answer.** The ID of all packs was the XOR of theirs, and each is a root XOR a version. After two undone corrections, versions 1 and 3 equalled 7 and 5, so a server confirmed the former. The files were the same | Fixed by a factor for each pack |
| Live 40200094 | **A wrong answer**: 80 segments counted of 65. An encoder run's ID included the stream's, so a standby that had missed an end gave the run a second one | Fixed where segments have a modification time, as the histories' encoder now declares. Without the stream ID every test passed, but an undated encoder that repeats its output would be taken for a repetition and not played |
| Catalog 41800012 | A server with a revoked key logged the notice as a malformed message | Fixed |
| Edition 41500072, Library 41400262 | The audit lets a full disk reclaim a suspended edition's partial files, but the histories recorded those only for jurors | The check is corrected |
| Live 40200443 | Two files of one byte were equal by chance, and the check did not expect the import | The check is corrected |
| OwnChoice 41000292 | A loss of power undid a removal, and the pieces were gone again later, without a trace event. They were of a film that was removed and taken down | [A limit](../docs/testing/histories.md#limits) of the check |
| Live 40200515 | A swap was agreed 7 s after its requests crossed, and its live piece was gone a second later. Such a write-off is documented, but the check expects the expiry by the agreement | The same |
| Encoder 40300213, Live 40200511 | | [Open](#open) |

With the fixes, 498 of 500 further edition histories passed. In the other two a member rightly removed a small film whose original it had received under another name, which the check now follows.

Of 5,150 further histories on eeb5a2b6, with updates, four failed. One was a **wrong answer**, OwnStorage 45100033. A member abandoned a move whose target drive was unplugged, forgot that directory, and confirmed a takedown once the drive was back with the film.
The directory is now recorded as a former one, and 200 further storage histories pass.

Entry histories had all passed on 0dcbe234, and then failed in 3 of 125 (45900054, 45900062, 45900081): a member never learned of a rollback. With 5,000 members on that budget only reports carry a position, and 1c5db1ac
made the first reports less frequent. **That widens the window of the pair bound's exception in a young session**, within its documented position interval. The check had assumed 2 s for every audience, and now uses that interval for a large one. No pair exceeded the bound.

## Open

| Seed on 0dcbe234 | What happens | What is known |
|---|---|---|
| Encoder 40300213 | Viewers count 33 of 33 segments, and one interruption that was none | After an end, the primary began a new stream, and a standby with its own encoder took over in the pre-roll. The cause is not established |
| Live 40200511 | A viewer without partners counts 14 of 16 segments, and says that the stream is interrupted | The broadcaster and both origins were killed within 2 s, and nobody continued. The viewer never learned of the last two segments. Why the origins' checkpoints did not tell it was not examined |

## Real processes

| Run | Commit | Result |
|---|---|---|
| `exercise_together.py` without updates, seeds 1 and 2 | 0dcbe234; the same with the first fixes | No violation. 22 of 22 members complete |
| With updates, seed 3 | 88ca056b | Stopped: nobody installs within 15 minutes of a ceremony, as designed. The script now announces another time |
| Seed 4 | | **Failed**: `screens revoke --json` printed nothing for a stopped member. Fixed |
| Seed 5 | | **Failed** by the script's fault. An update restarted a member, and the script did not restart the 5 minutes for which an owed piece stays. The crashing build failed three starts, and 22 of 22 installed the good one |
| `exercise_upgrade.py` from 0.1.0, 0.2.0, 0.3.0, 0.4.0 and 31475d45 | Before the migrations moved | No violation |
| `check-promises.sh`, seed 11, at a load average of 150 to 450 | eeb5a2b6 | The four upgrades and the embargo's week passed. `exercise_together.py` **failed** by the bug below. `exercise.py` **failed** twice: by a [slow import](full-copy-on-a-slow-disk.md), and because it damaged a ledger again before the member had rewritten it, which then refused to start, as documented |
| `demo`; `lab-200`, seed 4601, on five cores | eeb5a2b6 | All complete, and no violation |

**A takedown missed a copy.** A newcomer's ledger retains the fragments of an entry swap that it may owe. After a takedown, one member of 22 still had five markers of the film there, about 20 kB, 330 s after its last start. Since de41746c they are erased like owed pieces.

Viewers missed 30% to 43% of the segments, and reported each. A server or the viewer itself was failing for much of the time. Also, 60,000 invitations on 2 MB/s space a viewer's probes, so one
whose origin had lost power in the pre-roll noticed that after 43 s, and said meanwhile that the stream had not started.

Of 223 scripts that reproduce earlier bugs, 210 passed on 0dcbe234. The other thirteen are exactly those [whose contract changed](replaced-reproductions.md), and four of those pass with `pollen/4`. The one that needs miniupnpd was not run, nor those that measure scale.
On eeb5a2b6, 209 passed. `total_exceeded_by_closing_connections` also failed, at 101.7% of the total, while the load average was 450. In ten further runs, each commit failed once, by 0.3% and 0.4%.
In those two the kernel had dropped over 20,000 connection attempts and retransmitted over 30,000 handshake packets. Answers to packets that never become a connection are [not charged](../docs/design/origin.md#budget); that this is the whole excess was not shown.

Not checked on real processes with faults: buckets, recovery, a standby, the egress total's end, browsers, the link handler and the password, IPv6, delay or loss on links, Windows, and any audience above 24.

## Changed tests

| Test | Verdict |
|---|---|
| `TestLateMembersBarterForTheirFirstPieces` | **Looser than needed.** Equal links are justified: with the drawn ones, 14 to 28 of 28 pieces were assembled in 20 runs, and every member completed. With equal links it was 26 to 35 in 100 runs, so the limit is again three quarters and not half |
| `TestRemainingReplicaAloneProvesAWipe` | **Looser than needed.** The loss is recorded after 18 or 19 s, so the limit is again 22 s and not 60 s. 100 of 100 runs pass |
| `TestSilentCoordinatorIsBypassedAndThenDropped` | As strict. Its mock answers each registration and still nothing else, and both assertions concern one session |
| The test of the layers, and those of old ledgers and accounts | Stricter: every layer, and a crash at every write |
| The histories' checks of revocations and write-offs | Stricter, by three exemptions. A member that cannot register gets the retry spread, where it was exempt |
| The tests of an interrupted entry swap, and of an owed piece of a locked file | They assert the new result for the same input |
| `TestMemberWithoutTheFormerTableKeepsItsPiecesDuringAnOutage` | The same plan as its expected failure. **It asserts less than that one's opposite**: the member keeps its pieces, but it need not trade before the origin returns |
| The limit of matched rescue in the audit of a local swarm | Right: it follows `--budget`, which overrides the signed one, in both directions. With several starts it takes the highest |
| `TestSurvivorsBorrowTheShareOfLostCoordinatorsAndReturnIt` | Slower to assert, by one loan's term after each fault, for which the origin must withhold the share. The thresholds are the same |

## The last check

It ran on cddfe16b, after the last change of the product. `scripts/check-promises.sh` passed all seven parts. The combined run had 24 households behind NAT, four servers and 271 faults, and no violation:
all 22 unrevoked members completed and updated, the pair balance reached 2 and the budget 96.4%. Viewers missed 57% of the segments, and reported each. The upgrades from 0.1.0 to 0.4.0 passed.

Of 4,371 new histories, two failed. Both were fixed later ([the interruption](bugs/stream-id-ignored-a-known-end.md), [the count](bugs/killed-stream-looked-complete.md)):

| History | What happens |
|---|---|
| `TestVerdictIsNeverWrongUnderFaults`, seed 50400037 | **A wrong answer.** A member that is replaced just after a takedown of every file counts as late. [Since fixed](bugs/lack-before-takedown-counts-as-late.md) |
| Entry 49900042 | A delayed request for a fragment crosses one for a whole piece, and the session ends with a protocol error |

The reproduction of a total that closing connections exceed reached 101.7% on eeb5a2b6, at a load average of 450, and had failed once on 0dcbe234. Uncharged retransmissions of handshakes are the likely cause; that is not proved. [They are charged now](bugs/redials-exceed-total.md).

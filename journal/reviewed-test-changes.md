# Review of the changed tests

A model that wrote none of the changes read every changed or removed line of an existing test or check since 0.5.0 (c28f8648), and two older changes, 51bf2050 and 30352520.

| Verdict | Meaning |
|---|---|
| Weaker | It could pass with a fault that it used to catch, or its excuse was wider than the new contract. Each one is now tightened, and passes |
| As strict | The contract changed on purpose, or the test checks more |
| Mechanical | It follows a name, a signature or a fixture, with the same expectations |

The other two verdicts rest on reading. The table of weaker changes says where a mutation of the product was run. All histories are simulated.

## Weaker

| Old | New | Why | Verdict |
|---|---|---|---|
| `mayRemoveEditionFile`: lack of space excuses nothing | It excuses a member whose disk cannot hold the packs, the edition and 512 KiB | An edition yields its space to a pack | Weaker. With the 512 KiB the excuse held from the start of its test, even while everything fitted. They are removed. A mutation that deletes a held edition without need passed `TestEditionLeavesTheSpaceOfALaterPack`, and now fails it |
| The same: a member's removal of the original excuses that of the small film | Unchanged, and since 51bf2050 under any name of the original | A finished small film now stays | Weaker than the contract. Only the original's arrival or takedown excuses it now. The former behaviour still passes 19 edition histories, so `TestSmallFileFollowsItsOriginal` is its only known check |
| Verdict histories without faults: nobody is unknown | Unknown is allowed for any member that had the pack after a takedown or withdrawal | Such a member can have the pack before it knows that. The old check accepted a wrong "late" there | Weaker. It also excused a member that had reported its completion. The member's status must now have lacked it. No mutation was run |
| `hadTimeToReport`: 2 s for a position to reach a coordinator | The position interval, 95 s (30352520), and then 62 s | [A large audience cannot pay for 2 s](position-interval.md) | Weaker. The argument holds, but these members report every 19 s. The check now allows their report interval and 2 s. A mutation that sends no position with a report passed four histories with either limit, and the tests of `discovery`. The new `TestEachReportOfALargeAudienceCarriesThePosition` catches it |
| `TestCommandsAreLinearizableWhileTheBucketFails`: consecutive member numbers | Any unused number | Each machine has its own range | Weaker. A number that a failed or repeated command issued to nobody no longer showed. The catalog must now have one number for each invited address. No mutation was run |
| `expectAllFilesExcept`: every absent file is "skipped" | "Taken down" if the store's status says so | `verify` names taken-down files | Weaker. The expectation came from the code under test. It now comes from the stored takedowns. No mutation was run |
| `TestCorrectionTransfersOnlyTheChange` counts every piece after the first version | Only pieces of later versions | Open swaps of version 1 can be settled late | Weaker. A member could fetch version 1 again. It now omits only the swaps that had begun before. No mutation was run |

## As strict

| Old | New | Why | Verdict |
|---|---|---|---|
| `mayRemoveEditionFile` finds the original by its path | Also by its contents in the same pack (51bf2050) | A rename keeps the original, whose pieces the member must still have held | As strict |
| Verdict histories accept "late" for any member that had not reported | Only if its disk lacked a file | Late needs evidence | As strict |
| A clock step or any change of groups excuses every lost piece | Only a superseded version, or the pack of a group that the member left | The excuse had no bound | As strict |
| A simulated capacity limits no write, and an unplugged drive's open files work | Both fail | Real disks do | As strict |
| The last member may wait half of the first copy for its file table | One limit for all | It is served first | As strict |
| `TestViewerAdmission` runs only on request | It runs with 24 viewers, at a budget of at least 15 kB/s | It was always skipped. Runs from 243 viewers on are unchanged | As strict |
| A killed stream adds no interruption | It must add one | Nobody knows what followed | As strict |
| `TestOnlyOneOriginAssistsAnUnnamedMember` | `TestOnlyTheFirstOriginAssistsWhateverTheShares` | Assist has one owner | As strict |
| Three tests of assist in `counts_test.go` expect a share of the limit | The first origin has all of it, less what others spent | The same | As strict |
| A server without its disk continues the stated count of assist | It has the stated remainder. The old check is in `TestStatementOfAnEarlierReleaseStillRaisesTheCountOfAssist` | Each statement restarts the count | As strict |
| A free rider's tenth is divided by shares | By the number of origins | Shares can change | As strict |
| A login works again after 13 s | Not at 59 s, and at 61 s | Five in any minute | As strict |
| Exit code 7 of a new build reaches the caller | 130 does | 7 during a probation is a rollback. The parent has no 130 of its own | As strict |
| Only the lock remains right after a windowed program's update | After its probation, a quit and a start | The probation's parent runs from that directory | As strict |
| A viewer leaves 2 of 3 origins in a search | 3 | It returns to its first choice | As strict |
| Two missed epochs count 7 segments and a late join | 9 and none. The old case stays for a lost checkpoint | The gap is known | As strict |
| `TestFullDiskAnnouncesNoEnd`: renames fail | Overwrites fail too. Another test must survive the old fault | A full disk stops no broadcast | As strict |
| A reservation is deleted 5 s after it expires | 10 s. It must still exist 1 s before | Two confirmed checks | As strict |
| A slow download is named without a partner | With a complete partner | Otherwise the link is not the cause | As strict |
| A rolled-back bucket reuses a member number | It reuses none | The limit is removed | As strict |
| Concurrent commands issue 1 to 30 | 30 distinct numbers, exactly the catalog's, and 1 to 30 with one lock | Each machine has its own range | As strict |
| "Not every server has confirmed" | The stopped origin is named | The message changed | As strict |
| `search` prints only the CSV | Its standard output is only the CSV | Standard error names silent servers | As strict |
| The shop refuses a number in a column | It refuses an array | Numbers are accepted | As strict |
| After a lost record, a new embargo needs no declared path | It is refused without one, and encrypted with one | The film may be a held one | As strict |
| A slow clock adds a replacement to an applied takedown | `TestNewContentsJoinAScheduledTakedownOnlyByADeclaration`. Two corrections pass `--into-takedown` | The limit is removed | As strict |
| Shop histories skip refunds of revoked addresses | They include them | Those were lost | As strict |
| A takedown is confirmed beside a lost drive | Only after `forget` | The drive may have the film | As strict |
| A takedown is confirmed beside an owed piece | Only once that is settled. A closed pack returns `ErrKeepsOwedPiece` | The piece is part of the film | As strict |
| Removing an original removes its finished small film | It stays. Three more cases | It may be the only copy | As strict |
| A member that is replaced while it is cut off is late | It is unknown. One that exits is late | A revocation shows no exit | As strict |
| A slow coordinator clock shows in its pages | In the poll. The same outcome and alert | Pages can queue | As strict |
| A lost dashboard lists everybody for a takedown | Only after a change of the catalog. Another test has the exact case | The log shows the audience | As strict |
| A repeated takedown counts as confirmed by an offline member | It is unconfirmed, and exported | The figures disagreed | As strict |
| A directory has one first serve | One first start for each coordinator | It is recorded by name | As strict |
| Tables and histories without some cases | More status codes, URLs, film names, seeds and assertions | New bugs | As strict |

## Mechanical

| Old | New | Why | Verdict |
|---|---|---|---|
| Names, signatures, fields and interfaces in fixtures, and two patterns in `mutations.toml` | The present ones | The code changed | Mechanical |
| The page's `#error` and `change` event | `#limit-error`, `#hours-error` and `input` | The page changed | Mechanical |
| Dashboard fixtures and the verdict model | They also send the record's origin and the registrations | New inputs | Mechanical |
| Installer fixtures | They renew a permit on request | A permit expires | Mechanical |
| The command template has no server state, and two tests no session | They have them | A release needs the servers' consent | Mechanical |
| `startIdleMember` reads the machine's uptime | The simulated clock's | A confirmation expires | Mechanical |
| A killed simulated server can still rename its markers | It cannot | A killed process does nothing | Mechanical |
| Both sides of a stalled test session time out at once | Only one does, in a test that is new since 0.5.0 | Either could close first | Mechanical |
| An idle audience closes one connection for each partner | All of them | Two members can dial each other at once | Mechanical |
| The dashboard's fixtures have no time of the last current catalog; a removed coordinator sends a further page | They have one; it sends none, with the same outcome | A new input, and a harder case | Mechanical |
| After an update, one entry remains in its directory | Exactly the lock and the record of a contact | That record is new | As strict |
| The shop's history accepts a failed command only if it names the bucket | Also one that names the lock, after waiting at least 5 s beside a paused shop | A command now gives up after 10 s. A pause under the race detector lasted longer | The first form excused any pause, and was tightened |
| Two tests of unanswered handshakes always run | They skip where the kernel lacks `sock_diag`, as under qemu | They could not pass there | The first form skipped at any error, and was tightened |
| A test of a takedown waits for two members to trade | The server is off meanwhile | Under load it rescued both first | As strict |

## Found on the way

- Seed 3 of `TestVerdictIsExactWithoutFaults` failed in 4 of 17 runs, [because of the product](bugs/revoked-member-waits-for-a-receipt.md). That is fixed.
- Of its seeds 13 to 90, which CI does not run, 28 failed in 1 of 7 runs, for a reason that the old check also rejects: a replaced member that had the pack was unknown. That fits the limit of a completion between two invitations, but the failing run had no log.

## The work on speed

A model that wrote none of the changes read every changed or removed line of a test or check since 8e918c83. The verdicts rest on reading, unless they name runs.

| Old | New | Why | Verdict |
|---|---|---|---|
| `TestEveryMemberGetsTheLargestPatchWithoutTrading`: no block after the correction | None, except of any swap agreed before it | A pair whose session has stalled settles later. The old check failed 2 of 75 simulated runs, whose traces show that, and 1 of 60 on 8e918c83, which also had stalls | Weaker. It also excused the repetition of a finished transfer, and any content under that swap's number. Only a transfer that was open at the correction is excused now, with its content and piece |
| `TestRun/viewing` plays on to a seek in the middle of the film | It plays 100 ms before and after the seek | Its member could finish and exit before the seek | Weaker. The player compares each byte with the source, and now read about 200 kB. `TestRun/whole_film` has the former workload without the seek |
| `TestMemberPage` unplugs a drive while pieces arrive | Its sources are stopped straight after the unplug | The download could end before that step | They were first stopped before it, which left the store idle. The pieces in flight now meet the absent drive. `TestDriveThatFailsAtAnyCallLosesNoPiece` and the storage histories fail a drive during writes |
| 120,000 and 190,000 members do not barter | They do, and 40,000 do not | [The rule changed](entry-swaps.md) | As strict. Rows for 45,000 and 46,000 now fix the threshold |
| A faster partner of a job under 30 s gets no extra slot | It gets exactly `PartnerTarget` | That condition was removed | As strict |
| Two cases of a volume's sync | The same with dirty bytes, and two more | A new input | As strict |
| Nine tests of device records on real sockets and time | On the simulated network and clock, with the same assertions | Their waits depended on the load of the machine | As strict. Other tests of those records keep real sockets |
| ffmpeg's log has no `404` | No `404 Not Found` | An address can contain the number | As strict |
| A browser test encodes each segment when it is due | All 18 beforehand | Encoding was slower than real time | As strict |
| Two tests of amendments; a test of an origin's restart | They wait for the base catalog; the polls start first | An order was left to chance | As strict. The second now forces the harder order |
| Fixtures, report fields, the unmount of exFAT, the pacer's link model and the file of `no_block_verification` | The present ones. The model's new options are off in the former cases | The code changed | Mechanical |
| The simulator, the load generator and the lab's merging | They follow the product's policies and the new placement of servers | No limit or verdict of theirs changed | Mechanical |

`TestHeapAndStoredBytesForEachMemberAreBounded` replaces no test. Its limits are those of its first form, but it now waits up to 30 s for the heap to meet them, so it bounds what stays and no peak.

The stall behind the first row is that of an honest member with 40 kB/s, against a timeout of 3 s. One trace also showed that [a `Confirm` did not wake the engine](bugs/confirmation-waits-for-the-next-poll.md).

## The last fixes

A model that wrote none of the changes read every changed or removed line of a test or check from 42ec92a2 to 3b31d1e5, and two older changes. The verdicts rest on reading, unless they name runs, which are simulated.

| Old | New | Why | Verdict |
|---|---|---|---|
| Without faults, a member is unknown only if it had every file of reduced terms | Also if it was stopped until the terms changed again, had an outdated partial status, or exited before a takedown that was cancelled | [No record shows its files](bugs/rare-unknowns-in-verdict-histories.md) | Weaker. It also excused members that had never started, which hid a needless "unknown" in seed 3575 (fixed in 9ee3f3c5). The member must now have run, and be stopped from the deadline on. The cancellation must precede the last takedown, and the exited member must have had the files. Seeds 3575, 3870 and 4749 pass 10 of 10 runs each. A later change of the terms still excuses a member that returned before it |
| `runPeer` fails at any lost state directory | It starts another peer, and accepts a medium error at an exit after an unmount | A drive with the state is unplugged | Weaker. The restart applied to every member, and now only to one whose state is on the drive. The medium error is as strict |
| A member without the former table swaps 16 pieces during an outage | 52ad3a33: it only keeps its pieces. Then both, unless nobody lacked them, in 2 of 3 runs | Some runs allow no swap | 52ad3a33 was weaker, and hid a bug. So was 2 of 3, which catches a fault of 1 run in 10 in 3% of cases. A missing swap now always fails, and only a run without a kept piece is repeated, once. 80 of 80 runs pass |
| Live histories excuse two forms of too few partners | Any minimal set that outnumbers its partners, for viewers with disk faults | Hall's theorem | Weaker, and removed again. The argument is exact for swaps, but the origin could supply the rest, so it hid [a known issue](bugs/viewers-share-too-few-partners.md) |
| An interruption replaces missed segments only between two runs | Also if another run lay between two segments of one | Such a viewer reports one | Wider, by the contract. The interruption is still required |
| `observe.py` fails at any withdrawal | Except of a piece that this process has removed | A full disk reports it twice | Wider, like the audit in Go |
| A member confirms a small taken-down file that shares a piece | Only after the correction, and then without a byte of it. The histories publish one for any such file | The contract changed | Stricter. 100 small files replace 40, which no longer share a piece |
| The oracle guesses which files a command listed | It reads the signed digests | It rejected right outcomes | As strict |
| A refusal, or a removed coordinator's silence, is evidence; a revoked member gets no receipt | Neither is; a session from before the revocation gets one | Wrong verdicts | As strict. New tests keep the former cases |
| The first origin assists; each has 1 MB/s without a pack | The largest does; they share that rate | The contract changed | As strict |
| `TestScatteredDelaysAreNoQueue` | Removed in 5b6f3d11 | [Its rule was withdrawn](pacer-under-bursts.md), and was never released | Deliberate. The limits of `TestBusyCPUsDoNotLowerTheCapacity` stayed. The runs under bursts were not repeated |
| The expected failure of a correction's date | Removed without a fix | [No outcome reads it](bugs/correction-dated-by-unchecked-clock.md) | Deliberate. Two cases check the outcomes |
| The expected failure of a large audience needs a flag, and fails at violations | It runs with 140 viewers, up to four times, and ignores them | CI skipped it | `TestViewerAdmission` is as strict |
| Other expected failures and limits | The opposite assertion, or another name | Fixed, or classified anew | As strict |
| Fixtures, markers, sizes, texts, the commit test's file count and the order of `TestMemberPage` | The present ones | The code changed | Mechanical |

These rows of [the limits](../docs/manual/limits.md) are new or wider:

| Row | Verdict |
|---|---|
| A completion at over 1 Gbit/s during an outage does not count | No proof, and it allowed a wrong "late". 9ee3f3c5 removed the clause. The verdict still assumes at most 10 Gbit/s |
| Servers without a pack send 1 MB/s | It weakens the budget. The argument proves only that the rate exceeds zero |
| Assist is given again after its origin is lost | It weakens the cap of a tenth. That is a choice for availability |
| Two outages count as a failed build | The argument proves some number, and not two. Its test has no outage |
| A stranger behind the same NAT directs datagrams | It weakens the promise about private addresses. A broadcast was rejected only by reasoning, and the named test omits the TCP case |
| Other players show late segments; members that arrive as the others finish; a server that has not answered | Each narrows a promise, and has a proof |

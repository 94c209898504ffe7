# A wiped member waited for its first piece for ever

Found by 10,000 new histories on fd83e249 (seeds from 30000001, in steps of 100,000 for each of the 13 kinds). Three failed.

| History | Cause | Outcome |
|---|---|---|
| Pack 30002011 | This bug | Fixed; the seed passes on that commit with only the fix applied |
| Pack 30000054 | The check. A member skipped everything while a replaced file still awaited its successor, and a later version restored it. The member guide says that a skip keeps what the member has, "unless the organizer withdraws or replaces it" | The check now asks whether the version shown had the file |
| Encoder 30300274 | A viewer had two usable partners left, and played a quarter of the segments | Open, like Live 10204797: [too few partners](viewers-share-too-few-partners.md) |

## Cause

Member 8 had received three of seven pieces and then lost its disk. Its new demand arrived while four members were active, so the
origin would serve it without an upload, and requested none. A fifth member arrived before the grant. Rescue then required
[a matching upload](../matched-rescue.md), and the origin dropped the grant. It states the upload only in answer to a demand, and a
member repeated every unanswered demand except that of an empty one. Neither side had anything left to do.

## Fix

| Option | Verdict |
|---|---|
| The origin recomputes the upload of every session on its timer | Works, but the simulator's origin would need the same loop |
| The empty member repeats its demand too, after 30 s and at doubling intervals, once the first copy is out | Chosen. It removes the exception, and both run the same `demand.Schedule`. A repetition costs the origin one acknowledgement |

`TestUnansweredDemandOfAnEmptyMemberIsRepeatedAfterSeeding` covers it. The first guess, a member that never connected, was wrong:
an open session with an unanswered demand logs nothing.

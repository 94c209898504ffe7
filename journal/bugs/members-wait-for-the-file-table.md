# Members waited for the file table, for two reasons

## Files that are already there

- **Symptom.** Members that all started with some of the pack's files had no file table until the first copy ended: after 24 to 62 s in a simulated swarm of 16.
- **Wrong guess.** That the table's first grant was lost.
- **Cause.** The member that got the table imported its files. The first copy goes file by file, so it then held every piece that the others had to give, and sold the table to nobody.
  The origin rescues nobody during the first copy.
- **First attempt.** The origin gave a starved member a piece of the table in place of its next piece of that copy. Twelve members still waited for 11 to 13 s, because members without
  the table swapped useless pieces with each other, and so were not starved.
- **Fix.** That, and a member that needs the table counts as starved after a stall timeout without a swap for it. Such grants take at most an eighth of what is left of the first copy.
- **Rejected.** `NeedsOnlyTable`, which the library uses, runs at 1/32 of the budget and only while nobody takes the first copy.
- **A second cause, found through a loosened test.** The test allows every member 10 s. It failed 4 of 109 runs, with one member at 10.5 to 10.8 s, and its limit was then raised for the last member, untraced.
  The trace shows that this member was starved in time, and then waited for up to two turns of 2.4 s in the seeding queue, behind members that had the table. A member that is starved for the table now goes first there,
  and the limit is 10 s for all again. Simulated: 2 of 120 runs failed before and 0 of 130 after; the longest wait fell from 10.8 to 7.6 s.
- **Test.** `TestMembersThatStartWithFilesGetTheTableDuringTheFirstCopy`

## A patch request that the origin has lost

- **Symptom.** In catalog history 123, five members were still "starting" ten minutes after a correction.
- **Cause.** The origin lost power after it had acknowledged their requests. A connection to a server has no keepalive, and a member waits for as long as the budget needs to send everybody
  a patch: 9 minutes with 120,000 members and 90 with 1.2 million. Meanwhile it traded nothing of that pack.
- **Fix.** It repeats the request after 5 s, and at doubling intervals up to a minute. The server ignores that, and a restarted one answers with a reset.
  A shorter timeout would have turned a long queue into further handshakes.
- **Test.** `TestMembersNoticeThatTheOriginHasLostTheirPatchRequests`

An earlier history, in which a member that lost power three times during a correction had no table after ten minutes, was never reproduced. Its symptom is this one.

# One unreadable file stops the trading of all others

A model that tested the core and wrote none of the code found it on the real programs. Within 15 s of `chmod 000` on a finished film, a member had lost its 7 partners and swapped 13 kB/s.

**Cause.** The film's pieces stayed announced. A failed read ends the session, and transfers go in order, so a partner that had requested one could swap nothing else.

**Fix.** The pieces of a file that cannot be opened are withdrawn from partners, and offered again once it can. They stay held, count as progress and are not fetched. A start, a scan that finds new attributes and a failed read each detect such a file. A handle that is already open stays open, so the agreed swaps finish. Writing those swaps off was rejected, because write-offs can end a pair for good.

In one run each, with and without a restart, the member kept its 7 partners and swapped 514 and 518 kB/s.

**Cost.** A start during a download opens each finished file of more than one piece. A film whose permissions were taken away is hashed again afterwards.

## A swap that was agreed before the detection

A lock changes no metadata, so only a read finds it, and the partner that had caused that read waited until the lock ended.

| Option | Result |
|---|---|
| Open the file before agreeing | A partner's answer agrees a swap without this member's consent, and the lock can follow the check |
| Keep every offered file open | 6,000 descriptors, and on Windows it would make the other program fail |
| Write the swap off | Can end the pair for good |
| Send another piece instead | A new message, and a cheater could pay with useless pieces |
| Withdraw the piece like a damaged one | Loses a verified piece if nobody supplies it |
| **Suspend it: it stays in the record, but is fetched again into the spool** | Chosen. It costs one piece for each owed one, and needs no new state on disk |

The piece counts as held again as soon as the lock, the debt or the download ends. A skipped piece at first was not fetched, so its partner waited. It now leaves the skipped set while it is suspended, since the member has that film anyway (`TestOwedPieceOfALockedAndSkippedFileIsFetchedAgainAndSent`). That of a removed file is not fetched.

**Tests.** `TestPiecesOfAnUnreadableFileAreNotOfferedAndFetchedOnlyIfOwed` and `TestSuspendedPieceIsNotLost`. `TestOwedPieceOfALockedFileIsFetchedAgainAndSent` replaces `TestKnownIssueLockedFileIsOfferedUntilAReadFails`, which asserted the offer: no program can withdraw that before it reads.

An independent review accepted the replacement tests. The first offer before a failed read remains, and they require that the owed piece is sent during the lock, also after a restart.

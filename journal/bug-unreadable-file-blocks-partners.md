# One unreadable file stops the trading of all others

A model that tested the core and wrote none of the code found it on the real programs. Within 15 s of `chmod 000` on a finished film, a member had lost its 7 partners and swapped 13 kB/s.

**Cause.** The film's pieces stayed announced. A failed read ends the session, and transfers go in order, so a partner that had requested one could swap nothing else.

**Fix.** The pieces of a file that cannot be opened are withdrawn from partners, and offered again once it can. They stay held, count as progress and are not fetched. A start, a scan that finds new attributes and a failed read each detect such a file. A handle that is already open stays open, so the agreed swaps finish. Writing those swaps off was rejected, because write-offs can end a pair for good.

In one run each, with and without a restart, the member kept its 7 partners and swapped 514 and 518 kB/s.

**Cost.** A start during a download opens each finished file of more than one piece. A film whose permissions were taken away is hashed again afterwards. If no handle was open, a partner whose request came before the detection still waits until the file is readable.

**Test.** `TestPiecesOfAnUnreadableFileAreNeitherOfferedNorFetched`.
- **Expected failure.** `TestKnownIssueLockedFileIsOfferedUntilAReadFails` shows the time before the first failed read.

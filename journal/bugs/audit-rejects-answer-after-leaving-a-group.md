# The audit rejected a partner's answer after the member had left the group

**Found by** the simulated history Uneven 3001698: "agreed to give while not held".

**What happened.** A member requested a swap of a group's pack. The partner's answer named a piece that the member held, and a partition lost it. The member
was removed from the group and lost power. Its next process did not open that pack, learned the answer from the handshake, and wrote the swap off without sending.

**Cause.** The audit allowed for an answer that a handshake reveals after a restart only if the version was superseded. The product was right.

**Fix.** It also allows one if an earlier process made the request and held the piece at its end, and the version has not been opened since.
Sending the piece still needs it held.

**Test.** `TestPieceOfAnUnopenedPackMayOnlyAnswerARequestOfAnEarlierProcess`.

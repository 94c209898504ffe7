# A read error of the identity or the ledger ends `pollen join`

Reading the code showed it. A start waited only for a full disk. It now also waits while there is an I/O error, and the status is `paused` with that cause. The desktop program already repeated such a start. A damaged file, or one that this user may not read, still ends the command, since waiting does not resolve either.

On the real programs, with `strace` failing each read of either file, the member paused, and was complete after the errors had ended.

Test: `TestReadErrorOfTheIdentityPausesTheStart`.

# A transient I/O error looked like a lost piece

**Found by** reading the store's code, and confirmed by the test.

**What happened.** If a retained file gave EIO or EMFILE, the store answered that an owed piece of the superseded version was not held.

**Cause.** The finder tries each file that may have the bytes, and returned the last error: the hash mismatch of the replacement. It also took a file whose `lstat` gave EIO for absent.

**Fix.** A piece is lost only if every attempt finds wrong or missing bytes. A file whose `lstat` gives a medium error is tried too.

**Cost.** While a candidate file stays unreadable, a piece that is really lost is reported with that file's error.

**Test.** `TestTransientErrorOfARetainedFileIsNotALostPiece`.

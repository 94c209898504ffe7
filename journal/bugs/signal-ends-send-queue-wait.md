# A signal ended the origin's wait for a full socket

CI found it: `TestWaitEndsOnceTheBytesAreSent` failed once, because `WaitUntilBelow` returned while the socket still had unsent bytes.
On the origin, a slow connection then got one more congestion window of tokens than it could send. The budget was not exceeded, since each write is paid for first.

**Cause.** `isWritable` ignored the error of `poll`. The Go runtime preempts with `SIGURG`, and a `poll` that finds nothing ready fails with `EINTR`
even at a timeout of 0. Its result of -1 counted as a ready socket.

**Fix.** An interrupted `poll` is repeated, at no cost otherwise.

**Test.** `TestSignalDoesNotMakeAFullSocketWritable` sends 20,000 signals to a polling thread. It failed in 10 of 10 runs without the fix.
With it, the package passed 2,000 runs.

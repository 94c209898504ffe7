# An origin's restart just after a coordinator's start was not announced

- **Found by** a model that ran the tests on a loaded machine: `TestSeparateCoordinatorAnnouncesTheRestartOfAnOrigin` timed out once.
- **Cause.** A server learns each origin's process ID when it opens. Two goroutines then raced: one read those results, and the start of the polls expired them. If the second won and the origin restarted before the first poll,
  the new process counted as the first. Members that had registered meanwhile were not told that their idle connection may be half-open.
- **Fix.** The IDs are recorded wherever the polled counts are, so also before any goroutine starts.
- **Test.** That test now expires the results first, and fails every time without the fix.
- **Cost.** None.

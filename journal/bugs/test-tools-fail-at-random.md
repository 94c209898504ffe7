# Two test tools failed at random

One CI run showed both. Their causes were read from the code and the logs; neither failure was reproduced, so neither has a test of its own.

- **`TestRunAppliesAndReportsEmulation`: the origin was killed when a member finished.** `Pdeathsig` follows the thread that started a process. The thread that
  delays a member's flushes ended with that member, and could have started the origin earlier. It now survives, which costs one idle thread for each start under `disk.flush_delay`.
- **`TestEachPackHasItsOwnAudienceCompletionsAndEstimate`: "Inspected target navigated or closed".** `WaitUntil` polled while a clicked link was loading.
  It now polls again, with the same condition and timeout.

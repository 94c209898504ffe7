# A replacement origin spent the assist of the replaced one again

A model that tested the servers and wrote none of the code found it. The origins spent up to 181% of `assist_limit`.

**Cause.** An origin [reported](added-origin-exceeds-assist-limit.md) only its own assist, so a newcomer never learned that of a removed one.

**Fix.** Each origin also reports the counts that it knows of the others.

**Limit.** What the removed origin spent after its last answer to a poll is unknown.

**Test.** `TestReplacementOriginLearnsTheAssistOfTheReplacedOne`

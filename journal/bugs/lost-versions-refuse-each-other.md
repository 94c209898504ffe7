# Two lost versions each demanded the other first

A model that tested recovery and wrote none of the code found it. Two packs had lost versions and scheduled takedowns, and `publish` refused each until the other was published.

**Cause.** A version that added files to a takedown was refused while any version was lost, even if it replaced one.

**Fix.** The replacement is accepted, and the takedown keeps its digests. It gains the files when the last lost version is published.

**Cost.** Until then, members keep the added files and nobody counts as confirmed.

**Test.** `TestLostVersionsOfTwoExpiringPacksAreReplacedInTurn`.

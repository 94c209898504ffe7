# One exchange for the change log

**Problem.** Five paths delivered the log, each with other rules, and silence counted as success. Five bugs of 0.5.0 had that cause. No history saw them, because every simulated server read the operator's directory.

**Invariant.** Every contact reconciles both heads, and a writer reports only what a server has acknowledged.

| Question | Options | Choice |
|---|---|---|
| When to warn | Keep guessing whether servers read the storage; suppress it until a server has run; always | Always. Each fact that was tried as proof (a bucket, a state directory, loopback, no pack) had a set-up in which it was false, and a directory can be copied to a server without a trace |
| Exit code without a confirmation | 1 or 0 | 0. The entry is signed, and commands must work before any server runs |
| May a reader push? | Every branch; none; a fast-forward | A fast-forward, and only while its log has no fork and covers every known catalog. A lookup in a stale copy must not make a server follow another branch |
| When the shop compares heads | At the confirmation; by polling; before each batch | Before each batch. At the confirmation the fork is already stored, and polling leaves a window |
| Where the shop gets a missing entry | From the server that has stated it; from the storage first | The storage. With two shops or a command's snapshot, servers would otherwise pay for every entry |

The policy moved from `cmd/pollen` to `operator/delivery`, so that `TestDeliveryHistories` runs it.

**A wrong guess:** that a server which a lower total stops would confirm it. It closes its ports in the middle of the exchange, so the command truthfully names it as unconfirmed.

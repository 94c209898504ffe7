# Findings of the tests after the redesigns

Models that had not written the code found these on 781b6170. The tables have the first attempts. The commits that they name have been applied since,
and [another page](operator-findings.md) has the fixes of the operator's findings. The [known issues](../../README.md#known-issues) list what is still open.

| Finding | Evidence | Attempt |
|---|---|---|
| A clear file in a new directory of an embargo reveals that directory's name: an empty file after a rename, or a copy of a public logo under `--into-embargo 1:Dune` | Package tests | 9796fa0e refuses it until its path is declared |
| A new empty file is published without a declaration, which reveals its name | `TestKnownContentsNeedNoDeclaration` requires it | None |
| Two devices behind one router do not reconnect within 45 s if one restarts while no coordinator runs. bf0ac614 does; 47da34da drops the local address | Real programs in namespaces | With f6f2ff35 they reconnect. If the other device then restarted too they stayed apart, because a restart [changed the port](../stand-ins.md). That is fixed |
| A named member that makes no swap has no rate, claims no assist, and lacks about 70% at the deadline | 8 of 8 simulated runs | With 84da29bd it lacks nothing in 40 runs. That commit also makes the test of two packs as strict as the script that it replaced |
| A server state of e5322c3 in a machine image that is restored without `recover` resets the count of the total | Reading | Charging the time since the file's modification passed the account's tests. The commands' upgrade tests then timed out, probably on the fixture's old timestamp. Not kept |
| `publish` accepts a correction without comparing clocks if no server answers within 2 s | One test failure under the race detector on one thread; the cause is from reading | None. Without an answer the offset is 0, where it should be unknown |
| The player page showed segments 0 1 2 1 2 3 after the End key | One failure of `TestSeekKeysChangeNothing` on overloaded cores | `#undoSeek` reversed a seek only after it had started. [Fixed](../live-unknown-counts.md#seeking) |
| A purge of an unloaded pack does not wait for unanswered requests, so it can cause a write-off | Reading | [Fixed](removal-ignores-superseded-request.md) |
| `--outside-embargo` with an absolute path or `*.mkv` declares nothing, and the refusal does not say why | Real programs | None |
| Windows and macOS have counters of retransmissions, so that part of the frozen server's limit is fixable | Reading | None |

## The test bed

- Simultaneous histories with one seed share the operator's markers, and crashed in 5 of 18 runs. With edd1a05a, which keeps
  them in memory, none of 18 did.
- f932c7fd has a script in which a server that stopped at its total misses a raise. eaf26037 fixed that fault independently; the script has not run on it.
- The checks of members' own files excuse an unplugged drive, and wait 5 s before a member saves a file. Both hide cases
  that the product gets wrong or cannot tell apart. They are [gone](histories-after-the-redesigns.md#three-exemptions-of-the-checks-are-gone).

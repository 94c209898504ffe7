# Suspected server bugs that break no promise

Models that wrote none of the code raised these. Each was run on the real programs.

| Case | Observed | Why it stays |
|---|---|---|
| A running second origin's key is revoked | It exited, and its lease of 3.1 MB stayed counted. After a start with new keys on the same state, and a stop, none was leased | A revoked key may be stolen. If it could return a lease, a thief could free one that a cut-off server still spends, and the total would be exceeded |
| e5322c3 signed a total, and no server ran before the upgrade | `serve` sent nothing, failed `/readyz` and logged the `apply --new-total` command. A member completed 3 s after it | That release prepares no account, so the missing count cannot be told from a lost state directory |
| A server's clock passes a release time and is then corrected. This server was built with a wall clock that could be advanced by 3 h | The online member opened the film at once, and so did a later one. `release` said "released", and `--hold` failed with "a key cannot be recalled". A correction was then clear, as after any release | The first server whose clock reaches the time releases the key. Members pass it on, so a server that forgot it would only make the embargo look intact. [Several servers now decide together](release-witnesses.md) |
| The dashboard with 2,000,000 named members, none of whom had reported | The first lookup took 16 s on a loaded machine, and 1.3 GB. One export raised the peak to 3.2 GB, and four at once to 4.9 GB. All five exports were identical | That is within the 8 GB that the runbook asks for 120,000 members. The cost of 2,000,000 reports was not measured |

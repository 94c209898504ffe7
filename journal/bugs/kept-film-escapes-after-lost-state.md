# A takedown is confirmed beside a kept film after a lost state

A model that tested a member's files and wrote none of the code found it. Only the state listed kept files. `kept.json` in the output directory now does too.

See [the shared cause](file-provenance.md). Test: `TestKeptFileWithholdsTheConfirmationAfterALostState`.

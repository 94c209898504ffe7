# Commands read a stale state after one `join` in the page's directory

- **Found by** a model that tested the member's programs and wrote none of the code. 9608cf5 has it too.
- **Symptom.** `verify` passed a replaced version, `status` said "stopped", and `files remove` deleted nothing, while the page was running.
- **Cause.** They preferred any state in `.pollen`, even if another one had since taken over the output directory.
- **Fix.** They read the state that the output directory's marker names, at the cost of two small reads. `verify` and `watch` no longer send a member of the page to `join`.
- **Test.** `TestCommandsReadTheStateThatLastUsedTheOutputDirectory`

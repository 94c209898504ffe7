# An emptied takedown was listed and confirmed

- **Found by** a model that tested publishing and recovery and wrote none of the code.
- **Symptom.** A copy in a later pack removed the only film from a scheduled takedown. `publish` said nothing, the list counted one file, and the dashboard showed confirmations.
- **Cause.** The digest 0, which keeps such a takedown from being cancelled, counted as a file.
- **Fix.** It counts as none, and the dashboard omits a takedown without files. `publish` and the list name the files that stay. They do stay, since members delete by contents and would lose the copy too.
- **Test.** `TestCommandsNameTheFilesThatACopyRemovesFromATakedown`, `TestNobodyConfirmsATakedownThatLacksFiles`

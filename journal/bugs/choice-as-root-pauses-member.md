# `pollen files` as root paused the member

- **Found by** a model that tested a member's files and wrote none of the code.
- **Cause.** The member could not read the `selection.json` that root had written.
- **Fix.** The command refuses any user but the owner, as [the operator's commands](command-as-root.md) do.
- **Cost.** Root needs `sudo -u`.
- **Test.** `TestOnlyTheOwnerChoosesFiles`

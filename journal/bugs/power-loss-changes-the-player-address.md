# A loss of power changed the player's address

- **Found by** a model that checked a record of requests against the promises, and wrote none of the code.
- **Symptom.** After a loss of power within 30 s of the first start, every address that `files url` or `watch` had printed was refused.
- **Cause.** `player.url` was written without a sync, and was empty afterwards.
- **Fix.** It is replaced like the other state files. `screens.token` is written in the same way, but only commands read it, each time anew.
- **Test.** `TestPlayerURLIsReplacedDurably`
- **Cost.** Two syncs at a start on a new port.

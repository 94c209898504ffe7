# A member stayed complete with a taken-down film

A model that tested takedowns and wrote none of the code found it. The film was immutable, so its removal was blocked and nothing cleared the state.

A pack with a taken-down file is now never `complete`. Test: `TestLockedTakenDownFileKeepsThePackFromBeingComplete`.

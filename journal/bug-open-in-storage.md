# The open bug of a member's storage

A model that tested takedowns found it. After a loss of both the state and `.pollen`, a queued pack keeps a taken-down film until its turn. It confirms nothing meanwhile.

Nothing then tells which file is the pack's. See [the rejected remedies](bug-queued-pack-ignores-takedown.md). Test: `TestKnownIssueTakedownAfterALostStateWaitsForTheFileTable`.

# Updates by barter

The only way to fix an installed program was `min_client_version`, which pauses everybody until each reinstalls by hand. A build has 30 MB, so sending it to 120,000 members
from a server would cost 75 copies of the pack. [updates.md](../docs/design/updates.md) describes the result.

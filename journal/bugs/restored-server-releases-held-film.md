# A restored server released a held film at its start

A model that tested recovery and wrote none of the code found it. The hold followed the backup, and its cancelled time had passed. The server released the key before a member could bring the hold.

A server that starts or resumes after a release time now listens for a minute first. One in a restored directory never releases what was overdue at its start, and `recover` holds it. A restart across a premiere therefore delays it by a minute. Test: `TestServerListensForAHoldBeforeItReleases`.

# A member confirms a takedown before it has the key that would reveal the film

Reading the code showed it. [The search of a lost pack](lost-embargoed-pack-escapes-takedown.md) needs the released key, which arrives after the catalog.

Waiting for every key would withhold confirmations throughout an embargo. But a decrypted film was released before this process started, and a server sends its keys before it confirms the catalog. A member with an unidentified file now waits for that confirmation, and for the key of any embargo that was overdue at a recovery. Otherwise it costs up to 5 s.

Test: `TestFileOfALostPackWithholdsTheConfirmationUntilTheKeysArrive`.

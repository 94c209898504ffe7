# Changes of the shares filled the catalog

A model that tested the servers and wrote none of the code found it. `apply` failed at the 47th origin, because each change kept its whole list.

The catalog now keeps the newest changes, up to 256 addresses. An origin that serves while it is cut off through all of those is no longer awaited. Merging changes with different addresses was rejected: two added origins would wait for each other. Test: `TestShareChangesLeaveRoomInTheCatalog`.

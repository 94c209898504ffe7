# Silent sockets at the player's port stopped a member

A model that tested access and wrote none of the code found it. Under a limit of 128 descriptors, the download paused with "too many open files".

An HTTP server kept 128 connections whatever the limit. It now keeps about an eighth of the limit, and at least 8. Test: `TestConnectionsLeaveMostOfALowDescriptorLimit`.

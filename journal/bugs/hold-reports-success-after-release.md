# A hold succeeded after the key was released

A model that tested the operator's tools and wrote none of the code found it. The time passed while the command waited for a frozen server.

The command trusted an answer from before the time. It now fails if an answer to its delivery has the key. A server also releases only if the catalog that it has read is still current, so it never confirms a hold first. Tests: `TestHoldFailsIfTheKeyIsReleasedMeanwhile`, `TestHoldThatArrivesDuringAReleasePreventsIt`.

# A missed cancellation undid a repeated takedown

A model that tested the operator's tools and wrote none of the code found it. After a recovery the operator repeated a takedown that the backup had. The repetition signed nothing, so the missed `--cancel` won, and a new member got the film.

In a directory that has been recovered, a repetition now cancels the former takedown and signs one with a new ID, which no missed catalog can cancel. It uses one of the 64 numbers, and members confirm it again. Letting the takedown win in every merge was rejected, because it would undo a cancellation that the operator has not contradicted. `recover` also names each cancellation that it adopts. Test: `TestMissedCancellationKeepsARepeatedTakedown`.

# A mistyped key command succeeded

A model that tested the operator's tools and wrote none of the code found it. `pollen key revok` printed help and exited with 0, and an empty server name replaced the keys of the first server.

Cobra checks arguments only for a command that can run, and the empty name stood for the directory itself. Both are now invalid command lines. The test is in `cmd/pollen/key_test.go`.

# Three invalid flag values exited with 1

A model that tested access and wrote none of the code found it. `invite --count -1`, `publish --piece-size 3KiB` and `--index -1` exited with 1, although the manual gives 2 for an invalid command line. Their ranges were checked only after the command had started.

Each command's argument check now refuses them, and `--count 0`, before it opens the directory. A limit that depends on the directory, such as an index beyond the servers in `pollen.toml`, still exits with 1. No attempt failed. Cost: a script that tests for exit code 1 there sees 2. Test: `TestOperatorCommands`.

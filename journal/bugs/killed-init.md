# A killed `init` could not be repeated

- **Found by** a model that tested the operator's commands and wrote none of the code.
- **Symptom.** The repeat called the directory not empty, and every other command called it no operator directory.
- **Cause.** Nothing told a half-written directory from one whose keys matter.
- **Fix.** `Init` keeps the file `init.incomplete` while it writes, and accepts a directory that has it and no `pollen.toml`. The absence of `pollen.toml` alone would not do: an operator may have moved it.
- **Test.** `TestInterruptedInitCanBeRepeated`

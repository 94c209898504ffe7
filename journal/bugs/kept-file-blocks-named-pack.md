# A kept file pauses another pack

A model that tested a member's files and wrote none of the code found it. A pack renamed only its own kept files. It now reads the lists of all packs.

Test: `TestKeptFileYieldsItsPathToAnotherPack`.

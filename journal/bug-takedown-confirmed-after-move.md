# A takedown was confirmed after a move by hand

A model that tested takedowns and wrote none of the code found it. The film stayed after `cp -r`, both in a pack that a correction reached before it was hashed and in a pack whose group the member had left.

The copy had lost its ownership. See [the shared test of ownership](bug-copied-directory-then-correction.md) and [the check of the disk](bug-takedown-confirmed-for-unowned-copy.md). Test: `TestTakedownFindsTheFileOfAnInactivePackAfterACopyByHand`.

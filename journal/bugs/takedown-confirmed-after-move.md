# A takedown was confirmed after a move by hand

A model that tested takedowns and wrote none of the code found it. The film stayed after `cp -r`, both in a pack that a correction reached before it was hashed and in a pack whose group the member had left.

The copy had lost its ownership. See [the shared test of ownership](copied-directory-then-correction.md) and [the check of the disk](takedown-confirmed-for-unowned-copy.md). Test: `TestTakedownFindsTheFileOfAnInactivePackAfterACopyByHand`.

# Change location reset the film on another device

A model that tested 0.5.0 and wrote none of the code found it. A new proxy did the same, and `pollen join` closed its player before it resumed after a cancelled trial.

**Cause:** the switches and the player belonged to one peer.

**Fix:** `ui.Player` owns them for a state directory, and peers attach to it. They still stop when a peer fails or another invitation is entered.

**Test:** `TestPlayerAnswersBetweenTwoPeers`.

**Cost:** None.

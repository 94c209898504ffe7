# An origin kept reading a source that had moved

A model that tested the servers and wrote none of the code found it. After the source was renamed and published again, `/readyz` failed and members waited until a restart. A running version kept its directory.

While its source is damaged, the origin now looks up the directory every 2 s, and restarts the distribution if it has changed. Test: `TestOriginFollowsAMovedSourceDirectory`.

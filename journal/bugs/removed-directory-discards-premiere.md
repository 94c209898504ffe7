# Removing a directory discarded a hidden premiere

A model that tested the member's page and wrote none of the code found it. The directory's row showed one film. After its removal the page counted the premiere as preloaded, and the release deleted it.

The directory's rule applied as soon as the key showed the path. Before a key is stored, each file that it would put in a removed directory now gets a rule of its own, if the member has any of its pieces. Cost: a member that wanted nothing in that directory removes the premiere again. Test: `TestRemovalOfADirectorySparesAPreloadedFileThatWasHiddenInIt`.

# A renamed import stays hidden on a small disk

A model that tested a member's files and wrote none of the code found it. A correction renamed an imported file and added one that did not fit. The renamed file stayed in `.pollen`.

A rename passes through the partial path, and the file got its new name only once every piece was held. The shortage stops the imports and transfers that supply them. During a shortage, such a file now gets its name if its digest is right, which costs one more read of it.

Test: `TestRenamedImportIsVisibleOnASmallDiskAfterAPowerLossAtEveryWrite`.

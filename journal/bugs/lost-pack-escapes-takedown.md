# A takedown missed a pack whose state and group the member had lost

A model that fixed other takedowns found it by reading. The member confirmed the takedown, and kept the film's partial or finished file.

Only stored packs were purged, and nothing stored a pack that the member no longer got. Such a pack is now recognized by its hidden files, or by a directory with a published pack's name, and is stored as inactive. A purge deletes its partial files, and the taken-down ones in [its list of downloaded files](withdrawal-deletes-own-copy.md). Its directory is then hashed. A match may be the member's own, so it is named and withholds the confirmation.

While any takedown is due, each start hashes that directory once, about 256 MiB or one file every 5 s, and confirms nothing until then. Tests: `TestTakedownReachesAPackThatTheMemberHasLeftWithoutItsState` and `TestFilmOfALostPackWithoutHiddenFilesWithholdsTheConfirmation`.

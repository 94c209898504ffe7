# One pack's space reserve deleted what another had yet to import

A model that tested the fixes of a member's files and wrote none of them found it. A complete pack kept a tenth of its size free by deleting the retained files of all packs. It now deletes only its own, and those of others only for missing pieces. Test: `TestSpaceReserveSparesTheRetainedFilesOfAnotherPack`.

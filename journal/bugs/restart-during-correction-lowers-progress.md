# A restart during a correction lowers `held_bytes`

It was reported as a lead, and a Go test confirmed it. While a correction imports pieces from the disk, they count as progress up to what the previous version held. A store read that amount only if the new version had no record yet, so after a restart the limit was zero. No piece was lost.

It is now read from the previous version's record at every start.

Test: `TestRestartDuringTheImportOfACorrectionKeepsCarriedBytes`.

# The leftovers of a move were misjudged

A model that tested the fixes of a member's files and wrote none of them found it. Through a symbolic link at the former path they were the moved files themselves, and all were deleted. On an unplugged drive they were forgotten, and a takedown was confirmed. A leftover of other contents withheld every confirmation.

A leftover was only a path, a size and a time. It is now spared if it is the output's own file, and has its digests. The former directory keeps its marker, which tells a deleted file from an absent drive. Cost: if the member deletes that directory, a takedown of a leftover waits until 7 days after the move. Tests: `TestLeftoversThatLeadToTheMovedFilesAreNotDeleted`, `TestLeftoverOnAnUnpluggedDriveWithholdsOnlyItsOwnTakedown`.

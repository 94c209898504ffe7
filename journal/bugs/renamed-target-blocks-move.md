# A member stayed paused although it had given the right location

A model that tested the fixes of a member's files and wrote none of them found it. That happened for a target that returned under another path, one that was deleted and created again, and visible files that were moved without the hidden piece of a skipped film.

The marker now identifies a renamed directory of a move too. Choosing a target again claims it unless it has received files, and skipped files are not required. Tests: `TestMoveContinuesInARenamedTarget`, `TestMoveContinuesWhenItsDeletedTargetIsChosenAgain`, `TestTargetIsClaimedAgainOnlyBeforeItHasFiles`, `TestVisibleFilesThatWereMovedByHandNeedNoSkippedFile`.

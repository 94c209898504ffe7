# An edit before a move by hand pauses the member

A model that tested a member's files and wrote none of the code found it. Every changed file of the new directory was disowned. It now stays owned if the marker shows the move, a list has the file, and it is newer than its verification.

Test: `TestFileEditedBeforeAMoveByHandIsRepaired`.

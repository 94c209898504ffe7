# A read-only drive at a start ended the member

A model that tested a member's files and wrote none of the code found it. `join` exited with 1 and reported no held bytes, because only three kinds of error were retried.

A member that holds pieces now pauses for any error of a path. At a first start such an error still ends `join`, since it shows a badly chosen directory. Test: `TestStorageFaultAtAStartPausesAMemberThatHasPieces`.

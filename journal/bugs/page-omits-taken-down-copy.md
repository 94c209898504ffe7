# The page did not name a copy that withheld a confirmation

A model that tested the fixes of a member's files and wrote none of them found it. Only `status` did. The page now names it too. The test is a case in `internal/peer/ui/outlook_test.go`.

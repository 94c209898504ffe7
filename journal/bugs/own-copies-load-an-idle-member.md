# Own copies of taken-down files load an idle member

A model that tested a member's files and wrote none of the code found it. With 900 copies it used 44% of a core, because each scan read the record and the stamps once for each copy. It now reads them once for each version.

Test: `TestScanReadsTheStampsOnceForAllOwnCopies`.

# A recovery gave the number of an embargo to another

A model that tested recovery and wrote none of the code found it. `release 1 --yes` then opened the other film.

A number is an index, and the merge kept the indexes of one catalog. An index that two catalogs have used differently is now retired: commands refuse it, both entries are appended, and `recover` prints their new numbers. That uses up one of the 64 entries. If there is no room, the last signed catalog keeps its numbers. Test: `TestNumberOfTwoEmbargoesOrTakedownsIsRetired`.

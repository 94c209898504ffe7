# Each takedown read every file of every version

- **Found by** a model that tested the documented limits and wrote none of the code.
- **Symptom.** With 6,000 files in 10 versions, the 20th scheduled takedown took 8 s of CPU time under the log's lock, so `revoke` and sales failed. With 30 versions and 80 takedowns, the dashboard blocked for 22 to 37 s after each start and publication.
- **Cause.** A command plans every pending takedown again, and each plan selected the files of every earlier one from all versions: takedowns² × versions × files. The dashboard decoded every table once for each takedown.
- **Fix.** A command partitions the files once, by equal paths and contents, and plans a takedown from its own groups and the takedowns that name them. The rules of a plan are unchanged. The dashboard keeps an index by digest, and decodes each record once.
- **Not chosen.** Caching each takedown's selection leaves takedowns × versions × files, which is 180 million at the limit of 1,024 takedowns and 30 versions.
- **Test.** `TestScheduledTakedownsOfOtherFilesAddLittleToACommand` and `TestSearchDecodesNoVersionTwice` count allocations. `TestPlanOfAFilesGroupEqualsThatOfAllFiles` compares both ways of planning in seeded histories.
- **Cost.** The dashboard keeps each distinct digest and path in memory.

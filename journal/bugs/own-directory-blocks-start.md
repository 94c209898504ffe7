# The search of a lost pack blocks the start and SIGTERM

A model that tested a member's files and wrote none of the code found it. It hashed a whole file in the loop that starts the packs. It now returns after 256 MiB and resumes within the file, so a confirmation takes 20 s for each GiB of such a directory.

Test: `TestSearchOfALostPackResumesWithinALargeFile`.

# A directory of kept files blocks a later file

A model that tested a member's files and wrote none of the code found it. Only a kept file's own path was compared with the table. A blocking ancestor now gets an edited name.

Test: `TestKeptFileYieldsItsDirectoryToAFile`.

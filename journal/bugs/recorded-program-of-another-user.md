# `pollen start` ran another user's file at the path of a deleted program

A model that tested 0.5.0 and wrote none of the code found it. A program below `/tmp` updated itself and was deleted. Every later start ran the script that another user had put there.

**Cause:** a recorded path was taken for an identity, in `StartUpdatedCopy` and where a running member asks a changed program for its version.

**Fix:** every run of a file other than the running one checks its owner and those of its directories. Trusted are this user, the system, and the owners on the running program's own path, so a program below `/opt` or on a share is not refused. Modes are not checked, because exFAT and WSL report 777 for everything. A digest was rejected: 0.5.0 recorded none, and a manual upgrade changes it.

**Test:** `TestProgramOfAnotherUserIsNeverRun`. The Windows owners have not been tried on a real Windows.

**Cost:** An older copy does not start a newer one that lies below a third user's directory.

# `publish` called a film in OneDrive a special file

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** By reading: Go reports a file with a cloud reparse tag as irregular, so `publish` would ask to remove it.
- **Cause.** The scan took the type from `DirEntry.Type`.
- **Fix.** It takes the type from `disk.OS.Lstat`, which counts such a file as regular, as members already do.
- **Test.** None fails without it: neither Linux nor Wine has that tag. The scan's tests of links and special files still pass.
- **Cost.** None.

# `pollen files` denied the films of a queued pack

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `files list` omitted the pack, and `files skip` said that it has no such file.
- **Cause.** Only the library requested a queued pack's file table.
- **Fix.** The commands request it through the empty file `table-request`. `list` names the pack meanwhile, and the others wait for up to 30 s, or name the missing list.
- **Test.** `TestFilesCommandsTakeAFilmOfAQueuedPack`
- **Cost.** One `lstat` every 2 s for a member with several packs.

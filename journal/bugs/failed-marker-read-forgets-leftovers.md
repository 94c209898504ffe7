# A failed read of a former directory's marker made the member forget its leftovers

- **Found by** storage history 8012, one of 600 new seeds: a file stayed in a former output directory for good.
- **Cause.** A move could not delete the file, because a player had it open. Its drive then began to fail. The marker's name was still in the kernel's cache, but its read failed, which gave an empty marker.
  That differs from the recorded one, so the directory counted as reused by a copy, and its leftovers were cleared from the record. Nothing deleted them when the drive returned, and a takedown no longer waited for them.
- **Fix.** After a failed read of the marker the directory is skipped, like an absent one, until the next scan.
- **Test.** `TestLeftoverOutlastsAFailedReadOfItsMarker` fails without the fix.
- **Cost.** None.

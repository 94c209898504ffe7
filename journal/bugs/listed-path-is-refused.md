# A path was refused as `files list` showed it

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** A no-break space was listed as `\u00a0`, which `files first` and `files url` took for a directory separator.
- **Cause.** The list quotes with `%q`, and the commands did not undo that.
- **Fix.** They undo the escapes of characters that are not printable. Other backslashes stay separators.
- **Test.** `TestFilesCommandsTakeEachPathAsItIsListed`
- **Cost.** None.

# A bucket's directory markers were published as files

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** Members got `Extras_$folder$` and `.bzEmpty`. An empty object with the name of a directory failed the download.
- **Cause.** Only a name that ends in a slash counted as a marker.
- **Fix.** An empty object with one of those three forms counts too.
- **Test.** `TestDirectoryMarkersAreNoFiles`
- **Cost.** The next version of such a pack withdraws them.

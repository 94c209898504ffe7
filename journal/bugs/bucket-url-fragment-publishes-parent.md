# A `#` in a bucket's URL published the parent prefix

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** `publish .../Screeners/#1 Opening` signed everything below `Screeners/`, a jury's films included.
- **Cause.** The parser refused a query, and dropped a fragment. It also dropped a final `?`.
- **Fix.** A URL with `#` or `?` is refused, and the error names the escapes. The guard against publishing the change log compared URLs, which `:443` or another name of the host passed; it now looks for the log's entries in the listing.
- **Test.** `TestInvalidURLIsRefused`, `TestChangeLogIsNotPublishedUnderAnyURL`
- **Cost.** A `bucket.toml` whose URL has a `#` is refused until that character and what follows it are deleted.

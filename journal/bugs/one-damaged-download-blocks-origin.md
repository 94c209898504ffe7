# One damaged answer kept an origin from ever copying a file

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** One byte of one GET was changed in transit. The origin never asked for the intact object again, also after a new upload and a restart.
- **Cause.** One mismatch was saved as a rejection of the entity tag. The command had the opposite fault, found by reading: it signed a damaged download, which no origin could then get.
- **Fix.** A rejection needs two downloads with the same wrong digest, and lasts for an hour or until a restart, since a proxy can repeat a damaged answer. The command compares a download with an entity tag that has the form of an MD5, and otherwise needs two equal downloads. Multipart uploads were [covered later](damaged-multipart-download-is-published.md).
- **Test.** `TestDamagedDownloadIsNeitherPublishedNorFinal`, `TestDifferingObjectIsFetchedAgainOnlyAfterItsRejectionEnds`
- **Cost.** An origin downloads a differing object twice, and then hourly. The command reads each download once more, and downloads twice under SSE-KMS or SSE-C.
